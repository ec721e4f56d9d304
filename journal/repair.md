# Repair: telling a backlog from a gap

## The problem

A marked account's host is often ahead of us for an innocent reason: the commits are still in its stream. A resync then would break
a chain that had no fault, and would make every consumer fetch the repository. But the protocol has no call that says how far a
stream goes, and a quiet account's lost last commit looks exactly like backlog.

Figures are from one shared 32-core Xeon VM over loopback, at load averages of 70 to 150, so times are pessimistic.

## When has the stream caught up?

Only the last option was built. The others were rejected on the cases named, each of which is now a test in `internal/repair/policy`.

| Option | Where it fails |
|---|---|
| Wait a fixed time | An hour's backlog, or a throttled host, outlasts any wait |
| Compare event times with our clock | Hosts' clocks are wrong, and a quiet host sends no times |
| A live second connection, or silence on both | A half-open connection is silent too. If the commit came before the probe, both say nothing and a healthy account is resynced |
| A live probe while our stream is busy, a replaying probe while it is idle | Chosen |

The live probe's first seq marks the end of the stream, and we wait until that is settled. The replaying probe starts just before our
own position: if the host answers a ping but has nothing newer, nothing is left. One probe serves all of a host's accounts. It opens
2 s after the host's answer, because the reference host polls its log once a second and a live reader can get older events first.

A parked commit is cheaper proof: the stream is already past the gap, so it is enough that it has moved on for 2 s more.

**A wrong guess:** at first that shortcut also waited until everything read was settled. One event that waits for the directory holds a
host's settled seq for 30 s, and an old host sends such an event after every migration. In `misbehaving-hosts` the last resync came 51 ms
after a neighbour's event was finally refused. The shortcut now accepts events that were read 2 s ago. The worst outcome is a spare `#sync`
for an account whose host sent commits out of order while the sequencer was stalled. Corrections with no parked commit (a lost status, a lost
last commit) still wait, since they have no other proof of a fault.

## What is not announced

- After a move, the new host says `deactivated` or `RepoNotFound` until the account is activated. For an hour that is not relayed.
- **A wrong guess:** a refused event marked an account that had never been relayed, and the check "repaired" it to its years-old head.
  The `fairness` scenario caught that `#sync`. Now an account with no head here is left alone if the host's rev is over 72 hours older than
  our first contact. A host that counts its revs from 1970 would then freeze if every commit were refused, so a rev that changes overrides the rule.
- A head older than ours must be seen twice, 2 s apart, and an export older than the head that the host named is an error. A cache in
  front of a host would otherwise clear the mark and leave a quiet account behind.

## Pacing

Doubling pauses make the wait after an outage as long as the outage. Here a pause is at most a quarter of the trouble's age, from
250 ms up to an hour, or a minute once a new event arrives. In the model test a stuck account costs under 120 checks in 72 hours, and one that needs
a resync after every commit gets under 100 in its first hour. An account that is waiting to try again holds no slot, only an entry in a cache
of 65,536, so stuck accounts cannot starve the rest.

A fetch's size is not known in advance. So every fetch starts in a lane of 64 slots for up to 32 MiB, and must win one of two large slots to go
on. If it cannot, it ends and queues for one: pausing it would let large repositories fill the small lane.

## Ten thousand migrations

The first runs of `migrations` had a p99 of 4 to 20 s, up to 15,721 connections for 2,000 hosts and 3,152 to 5,849 resyncs, at load averages over 60.

**The guess was repair's probes. It was wrong:** 25 s into a run the three nodes had made 136. The likelier causes are below. The machine was starved too, and their shares were not measured apart.

| Cause | Evidence | Change |
|---|---|---|
| The lead went round in circles | Five terms ended in 11 s, at least two by handing over. See `directory-feed.md` | Hand over only after silence |
| Hosts were moved between nodes again and again | 8,325 connections in that run, and 17,787 replayed claims in 25 s: an old host's event holds its cursor for 30 s | See `failover.md` |
| An old host's event was looked up about 20 times in its 30 s | 31,505 repeated lookups reached the directory, and more were answered by the leader | One every 10 s. The batched query of the stored identity brings the feed's news anyway |
| A check that began before the new host's commit was parked waited for a probe | By reading | It begins again, with the parked commit as proof |

The changes were measured together: 2,000 connections, 332 repeated lookups and a worst p99 of 272 and 323 ms, at load averages of 39 to 60.

The resyncs *rose*, to 10,000. Each old host in that scenario commits microseconds before its move is published, so the fence refuses that commit.
The overloaded relay had probably relayed nothing yet of the other accounts, and so had no chain to mend. `quiet-migrations` leaves that commit out, and costs none.

**Not built:** keeping the refused commit until the new host's first one names it as `since`. It would deliver what an old host may have sent after the move.
And most real moves change the key, so consumers would refuse the commit and resync by themselves.

## What the checker excuses

It used to excuse any resync after any move or new key. Now the ledger records each change with its time and last rev, and a `#sync` must pass over a commit that the
change overtook. The first version of that rule blamed a correct relay in `bad-directory`: during an outage it follows the old host, and unknown accounts wait for longer than 2 s. Both are excused now, only near trouble at the directory.

Two earlier excuses were reviewed. Commits that a host erased while the relay was down can reach no relay, so that one stays, but only for the erased revs, and only if
both sending and erasing lie within 2 s of the outage. A `#sync` of an account's starting rev had become acceptable for any account with a fault, whatever its CID. It is always a violation again.

## A host with no cursor

Killing the relay during other trouble lost an account for good. Its host had sent nothing before, so it was dialled from 0, where `OutdatedCursor` is normal and was ignored.
A host imported at its newest event had the same hole at every reconnection. Either now starts a comparison, unless the host was added under 10 s ago. The price is a probe and
a listing whenever such a host is dialled.

## Details that left the manual

A *resync* fetches the repository, verifies it whole, and sends a `#sync`. Up to 16,384 commits are parked meanwhile, and 65,536 for one host. Beyond that the oldest goes out as a `#sync` at once. A signed head is enough if the host refuses the export, if its calls or exports have failed in any way for 90 s, after an hour, or if the stores need the room. A host has 5 minutes to begin one, and must then send 16 KiB/s, or 128 KiB/s for a large one. Exports of over 32 MiB or 50,000 tree nodes are large, and take two of a host's four downloads at most. After a burst of 4 GiB, a node reads large ones at 32 MiB/s. Beyond 32 GiB, a host's next large one waits until it has earned the excess, at 1 MiB/s and 128 bytes/s for each of its accounts.

A resync passes over only what the host's stream can no longer bring, however late that runs.

- While the stream advances, the relay waits for a commit that was made 2 s after the gap, by the host's own revs. Other events do not show how late it runs.
- A silent stream is dialled again, in case it has stalled. Its silence counts once the new connection has been idle for 15 s, or 90 s if it is the first that does not repeat the host's last event. A commit that the host has named gets 30 s in all. Time with no connection does not count, and the delay of the host's last commits is added, also after a restart.
- So a gap is mended within seconds on a busy host, and after about 17 s on a silent one. Less patience would lose the commits of a host that only pauses.
- Parked commits outweigh the head that a host names, and go out before any `#sync` above them, also the host's own.
- A parked commit that no running store has is read again from its host, up to 100,000 seqs back. Failing that, its account waits for the stores, or gets a `#sync` if the commit is gone.

## Known limits

- Nothing is checked while a host's stream is down, even if its other calls work.
- 200,000 marks on one host were not run. The test has 768, three times the number that one host may have under way.
- In `refetch` memory rose by 201 and 213 MB against a limit of 256. About 55 to 90 MB came in the 10 s after the gap. The rest came steadily over the next minute, and was not traced.
