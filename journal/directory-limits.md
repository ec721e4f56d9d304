# The directory as it really is

## The problem

The first design assumed a directory that is always there, has no rate limit, and answers a ping only when its stream is current.
The public one allows about 500 requests for `/export` in five minutes, its WebSocket library answers pings by itself, and its replica has no feed.

The simulator was taught those habits first, and 33520e3 was run against it (1,000 commits/s, one run each, four shared cores):

| Scenario | Old-host events relayed by 33520e3 | Now |
|---|---|---|
| `faults/directory`: down for 2 s, then 12 s | 12 | 0 |
| `directory-stream`: stream down, then stalled | 766, and it passed the limit | 0, outside the first 2.5 s of the stall |
| `no-change-feed`: a replica, and `did:web` | 120 | 0 |

## Where there is no feed

| Option | Outcome |
|---|---|
| The leader looks up every account of a batch | Not built. One slow `did:web` site would stop a whole node's batches |
| Ingest holds the account's line until a lookup that began after the event | Chosen. The leader says for each account whether its stored identity may serve, so ingest has no rule of its own about DID methods |

Ingest no longer caches a lookup's answer: that would need to know whether a feed exists, which only the leader does. A new account pays one more query.
A feed counts only once it has shown an operation, since the reference directory's `/export` stays empty for ever without a database.

The price is that a `did:web` whose site is down is not relayed, and holds its host's cursor. The wait was cut from ten minutes to two for that reason.

## Flow and disputes

With `flow`, ingest asks the leader about every event during an outage, and tells it of events from a host that is not the stored one.
That leaves the batches that were already at the fence when the outage was declared. The first attempt refused their disputed commits.
`directory-flow` failed at once: an old host that writes on disputes the account too, so the true host's commit was lost to a `#sync`.
They are parked now, and any answer of the directory releases or drops them.

## The limit on /export

One bucket for each server and process gives a burst of 60 and 1.45 a second. A stream is checked every 2 s, which leaves the import about one page a second,
so the public directory takes over a day to import. Without the stream, the fence polls every 700 ms: p99 was 0.8 to 1.0 s in `directory-stream`.

A stream that has stalled once is not believed after a redial until it is first with an operation. Otherwise each redial would open another 2 s.

## Old operations

Replaying an hour, as at a change of server, used to move an account back and forth and announce tombstones that had been undone. Now a backlog is gathered,
and only each account's last change is applied. A stand-in whose newest operation is older than ours is not used at all.

| Option for the import | Outcome |
|---|---|
| A table of its own, consulted by lookups | Not built. Each account's first event would cost a call and an entry in the log, which the mirror exists to save |
| In the account's row, marked as imported and hidden until the import ends | Chosen. The import replaces only its own rows |

## An account that the directory names late

The leader remembers refused accounts in memory for an hour. A table in the state would survive an election, but anyone could fill it,
and the hourly comparison of each host's list finds the same accounts.

## What the fence costs

Pings now overlap, up to 32 in a round trip, and a batch carries the age of its newest event, so a round trip that began after that counts.
The simulator used to answer delayed pings one after another, which no network does, and was corrected first.

One node at 2,000 commits/s of 5.5 KB, with the directory near for 10 s and then 100 ms away. Three alternating runs of each, on four cores shared with the simulator, at a load average of 30 to 37:

| | Near, p50 | 100 ms away, p50 | 100 ms away, p99 |
|---|---|---|---|
| 33520e3 | 5.9, 6.7, 6.2 ms | 158, 160, 160 ms | 210, 211, 211 ms |
| 2386793 | 5.8, 6.3, 6.2 ms | 108, 106, 112 ms | 117, 112, 135 ms |

Near the directory the p99 was 14, 16 and 14 ms before, and 22, 24 and 14 ms after. The two commits differ in much else, and the cause was not sought.
