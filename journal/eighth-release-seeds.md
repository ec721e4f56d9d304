# The accounts' seeds before the eighth release

## The problem

After [only heads count](only-heads-count.md), [stranded commits](stranded-commits.md) and [the break for an older tree](what-no-event-shows.md), `test/dst/accounts` failed about 3 seeds in 1,000. One of them, 15275, relayed a false `deleted`, and then passed for no known reason.

Each failing seed was run again with stranding, or that break, switched off. The oracle was not changed.

## Counts

| Run | Failed |
|---|---|
| ee316e5b, `TestSeeds` 1 to 2,500, with its own histories and oracle | 1 |
| 1d126478, 1 to 5,000 | 7 |
| f564045b, the same | 6 |
| 1 to 18,000 | 25 |
| f564045b, `TestStrandingAmongAllFaults` 1 to 1,500 | 0. It was 2 of 1,000 at 79c9bfb8 |

Seeds 5,001 to 12,000 ran at e388010a, and their failures again at f564045b. The others ran at f564045b.

| Cause | Before, of 5,000 | After, of 5,000 | After, of 18,000 | Seeds |
|---|---|---|---|---|
| A `#sync` of an earlier stay is read late | 3 | 3 | 11 | 947, 3174, 3211, 6494, 10706, 11183, 14088, 14797, 17714, 17734, 17855 |
| A commit is on its way at a tombstone that is undone | 1 | 1 | 5 | 736, 7594, 7834, 10810, 10887 |
| A commit out of order begins the doubt again, and a break follows | 1 | 1 | 1 | 1278 |
| A host announces a tree in doubt, and rewinds. That `#sync` may be needed | 0 | 0 | 1 | 8214 |
| A break that ends at a host's `#sync` breaks the chain earlier too | 1 | 0 | 0 | 1361 |
| A dead branch keeps commits parked at a deletion | 1 | 1 | 1 | 2359 |
| Not traced to the end | 0 | 0 | 6 | 12867, 12889, 12961, 13663, 17040, 17885 |

The first row was sorted by the switch, and only 14797 and 6494 were read. In 24 of the 25 a `#sync` stands in for a valid commit. In 2359 nothing does, and the account is deleted. No seed relays anything false, or leaves an account stuck.

## What was fixed

| Fault | Fix |
|---|---|
| **The false `deleted`.** A host with a fast clock had deleted a first try. Two heads ended the doubt while all its commits were parked behind a gap, and a second reading then brought that status. The seed had come to pass, but a staged test still showed it | An inactive status that stands before a parked commit in its stream, or is dated before a named head, only has the host asked. The test covers the first half |
| A commit that closed the gap before a second head made the relay forget the first (seed 38 of the stranding test) | Only the second is asked for again |
| Seed 1361 | A host's `#sync` shows its own break |

## Stranding stays

Four of the 20 failures that were tried pass without it. In each, the two runs first differ at another account, and the histories part from there, so the switch says nothing about them.

The failures that do come from it are round trips whose first commits are read after the return. The other host's stranded commits then pass over them. A staged story gives both sides the same history:

| | The commit before the trip | The other host's | The first after the return |
|---|---|---|---|
| With stranding | Passed over | A `#sync` | A commit |
| Without | Passed over | Passed over | A `#sync` |

## What was left, and why

| Option | Why not |
|---|---|
| Tell an earlier stay's `#sync` by its date | A wrong clock would leave a wrong copy in silence |
| Keep the first head when a late commit opens a doubt that had ended | A cached head could then end it below a stray that a second reading brings |
| Let parked commits out ahead of stranded ones | The feed would go from the present host to a former one and back |
| Drop a dead branch before a status | Only an export shows which branch is dead. The commits are still parked if the account comes back |

They were the open bugs "a needless #sync" and "behind a dead branch". [All but the first row were closed later](bugs/bug-needless-syncs-and-dead-branches.md).

**A wrong guess** was that 1278 and the stranding test's seed 38 had one cause. In 1278 the doubt had already ended.
