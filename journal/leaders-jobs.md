# A package for each job of the leader

## The problem

One type, `leadership`, had 135 methods in 40 files, and every one could reach every field. Ordering was a tenth of it. A voter that served only replays was the same type with nil parts, and a call that reached one of those had caused a panic.

## Options

| Option | Verdict |
|---|---|
| Each job lists the functions that it needs, as `upkeep` does | It suits `upkeep`, which has no goroutine or clock. The others all need the same ten things, so each would repeat them and their wiring |
| An interface for the leader | It would have one implementation, and hide nothing |
| One small type, `leading.Term`, with the state, `Commit`, the time and the term's end; and a field for each need beyond that | Chosen. Those fields show every tie between two jobs, and there are about ten |

The review named four jobs. Three more came out by themselves: the time, which the start and the fence both wait for; moderation, which `starting` needs to apply the rulings that it finds; and kept records.

Which calls a waiting voter may answer was a list of names. Now each call is given to a *desk* whose type has only the parts that exist then, so a call that needs more does not compile.

The pressure stays with ordering, since it paces batches. Tasks that shared a goroutine still do, so `crawling` is handed the one that follows its count of traffic.

## What changed besides

- Three small memories lasted as long as the process, and now last a term: the count of listed accounts, the recent heads for `ListKept`, and which nodes send pieces. A new leader on another node never had them.
- An import's page reads the free room before its accounts, not after.
- `histories.go` is `identities/auditlogs.go`, `unproven.go` is `identities/leads.go`, `resume.go` is `starting/jump.go`, and `later.go` is `starting/archive.go`.

## Size

`leadership` has 22 methods. The aim was that the code not grow, and it did: by 548 lines. Of those 180 are imports, 168 comments, blank lines and package clauses, and 200 the jobs' types and their wiring.

| Package | Lines |
|---|---|
| `sequencer` | 1,877, from 6,400 |
| `identities` | 1,637 |
| `crawling` | 878 |
| `starting` | 778 |
| `keeping` | 595 |
| `moderation` | 343 |
| `members` | 342 |
| `timekeeper` | 242 |
| `leading` | 239 |

## Tests

The tests on a whole lone sequencer stay in its package, and reach the jobs through their calls. Three reached into a job, and were changed:

| Test | Now |
|---|---|
| `TestTheStateIsNotClosedUnderALookupWhoseCallerHasGone` | Waits for the term's calls, where it tried their lock. It fails if the lookup does not count as a call |
| `TestOnlyAFormerHostsRefusedCommitCanCauseASync` | Restarts the leader, where it emptied a cache, and sees a kept audit log by its effect on a batch |
| Those that wait for an outage of the change feed | Wait for the problem in a heartbeat's reply, where they asked the fence |

## The six helpers for retrying

The same review asked for one. Read side by side, they share only a loop around `wait.Sleep`, and their pauses already come from `system/backoff`. Two give up after a time, on different errors, and one of those first tries twice with no pause. One waits for its host to be reachable. The other three never end: they pace a worker, each by what its step returns. A helper that took those rules as functions would leave each caller as long as it is, so none was written.
