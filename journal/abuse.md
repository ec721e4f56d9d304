# Limits on accounts, and taking a host down

## The problem

One host minted 58,000 accounts in 30 s, and nothing showed it. An account limit then slowed the whole host to 10 events a second, so its real users waited behind the spam.

## Which accounts are the surplus

| Option | Verdict |
|---|---|
| Slow the host | A stream is read in order, so it cannot favour anyone |
| Number a host's accounts, and hold those above the limit | A lower limit would also stop spam that is already in. But deletions leave old users with high numbers, and they would be held before newer spam |
| Hold an account if the host is full when it turns up | Chosen. It is one flag, set where accounts are counted, and never touches an account that consumers know |

Parking a held account's commits would keep them, but it pins extents, and a host may park only 65,536. They are dropped, and the account starts with a `#sync`.
That needed a flag of its own. Otherwise a commit that came between the release and the check would start the chain, and the earlier ones would be lost in silence.

## Ranking hosts

The sequencer's `Load` has no bytes, and its row is a stored format. So readers count, at two atomic additions an event, and send the counts with the reports that they send anyway. The leader keeps ten buckets of 30 s.
New accounts are counted when they arrive with an event. The growth of a host's count would have raised the alarm for every host at its first sweep.

## The retention that fits

It was the room times the log's age over its bytes, and a backlog stores hours in minutes. A median over segments fails while most of the log is backlog, which is when a new operator looks.
Readers already know which events are late, so the rate is taken from the others, and times that were mostly backlog are left out.
That was not enough. After a simulated backlog under 5 s old, which is not late, it said 4.5 hours in place of 23. So seconds far above the median rate are left out as well.

## Details that left the manual

`driftwood hosts top` shows the hosts that led in new accounts, events and bytes over five minutes. In a relay's first hours, many old accounts count as new. The leader logs a host that brings 1,000 accounts, 300,000 events or 3 GB in that time. `hosts list --refused REASON` finds the hosts with a [refusal](../docs/verification.md#why-an-event-is-refused) in the last hour.

To drop a backlog, the relay asks the host for its newest seq, and prints it. So do `hosts restore` and `hosts unban` after a takedown. A host that is offline, or is quiet and sends no `FutureCursor`, does not tell: nothing then changes, and the error offers a seq for `hosts drop-backlog HOST --through SEQ --yes`. After that the takedown can be lifted, and whatever the host has beyond that seq is relayed. A host that replays its oldest events at any cursor can have no backlog dropped.

If a takedown is interrupted, run it again. `hosts restore` reverses it, also for accounts that have moved since, except for accounts that were taken down by name or redacted. Consumers hear of each account once its host has answered for it. Until then it stays `takendown`, unless you run `accounts restore` for it. `hosts unban` alone leaves the accounts down.

## Timing

One node and the simulator shared four cores of a machine with a load of 45 to 80. The node had imported 15 M identities, of which sweeps had counted about 2 M under their hosts.
It had 400 live hosts, which sent 300 commits/s, and 29,600 dead ones. The program was that of the commit "Pace the takedown of a host", or for the first table the one before.

| Command or route, three runs each | ms |
|---|---|
| `hosts top`, `limits`, `remove`, `drop-backlog`, `list --refused`; `explain`; each `consumers` command; `accounts redactions` | 34-46, nearly all the program's start |
| `hosts limit`, for a domain or by default | 42-100 |
| `hosts import` of 29,600 known hosts; of as many new ones, once | 389-575; 813 |
| `accounts redact --no-wait`, once | 48 |
| GET `cluster`, `cluster/reach`, `metrics`, `hosts/limits`, the 100 busiest `hosts` | 1-10 |

| A host of 200,000 accounts, single runs | Seconds | The feed's p99 in its worst second, ms |
|---|---|---|
| Takedown and restoration, page after page | 3.6, 5.3 | 80, 552 |
| The same, with a three-node demo on those cores too | 6 to 16 | 198 to 1,205 |
| Takedown, restoration and redaction, with 100 ms between pages | 23.6, 23.0, 22.4 | 52, 210, 113 |
| No command, in the six seconds before | | 69 |

The first guess was that bounded entries were enough. They are for the sequencer, but 55,000 notices a second are nine times what consumers are sized for, so the pages are paced.
