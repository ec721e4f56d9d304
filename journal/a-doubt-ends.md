# A doubt about a move ends

## The problem

[Version 8](only-heads-count.md) doubted every account that had ever moved until its host had named two heads. That was never measured on a backlog. A model-run check then lost 56,464 of 120,000 commits at a sound host ([review/01](bugs/bug-0.8-review-01-backlog-of-moved-accounts.md)), another never heard of deletions ([chains/02](bugs/bug-0.8-chains-02-deletion-of-an-old-mover.md)), and a third used up a host's rate limit in 34 s ([chains/03](bugs/bug-0.8-chains-03-heads-use-up-the-rate-limit.md)).

## The rule

It is in `accounts/week.go`. An event that is dated over a week after the account's latest move, and not over five minutes ahead of the log's time, is treated as any other account's. It vouches for no earlier event.

The trade: a stray goes out if its host's clock was over a week fast and its stream is read over a week late. Read sooner, it is in the future, and is refused or doubted. P3 states that.

## Options

| Question | Option | Outcome |
|---|---|---|
| How the doubt ends | The first such commit clears `Returned` | Not built. If that commit is parked behind a gap, a stray from a second reading would then chain and go out |
| | Such a commit joins the doubt while an earlier one is parked | Not built. One stuck commit at a host that names no head would hold the account for good |
| | **The doubt has an upper rev, `Until`** | Built. It is set at the first such commit, and any other raises it. It is also the version's gate: old logs never set it |
| A move with no date | Never ends | Not built. The time at which the relay heard of it is later than the move, so a week from there is as safe |
| A mirror's import, which kept no dates | Read the audit log of each account that has moved | Tried. Two tests failed, rightly: a mirror is there to spare those lookups |
| | **Each page carries its latest date** | Built. It adds one number to a page. For the rows of 0.8 the week begins at the import's end |
| The bound on commits in doubt | None but ingest's share of the disk | Not built. Their rows are on the voters' disks, which may be smaller than the stores' |
| | **A count that follows the share** | Built. The leader's tick has the share, and a host may park one commit for each 2 KiB of it. It serves all parked commits, so that those in doubt cannot push a neighbour's out |
| One account's bound | The host's alone | Not built. A head is followed back through all of an account's commits in memory, and in one entry. So 131,072 stays, above the 105,000 that the reference PDS lets an account write in 72 hours |
| Beyond the bounds | Read the host again | As in 0.8. The second reading is in doubt too, and overflows again |
| | **A `#sync` stands in** | Built |

## What it costs

Releasing 70,000 commits of one account took 1.3 s of the sequencer's CPU in one entry (a profile of `TestAHostsShareOfTheDiskBoundsItsCommitsInDoubt`). The bound on that was 16,384 commits.

## What the equivalence test excepts

`test/regress/moves` demands that consumers get just what a sound host has sent, whatever an account's past. Within the week it excepts three things, all from [pairs that look alike](histories-that-look-alike.md): a pause that has ended, the commits before a pause that lasts, and the order of commits against notices, which wait for no head.
