# Needless `#sync`s, and commits behind a dead branch

[The accounts' seeds](../eighth-release-seeds.md) left two open bugs with five known forms. Four were decidable, and each fix uses a mechanism that was there. The fifth is [a pair](../histories-that-look-alike.md#an-older-tree). All apply from version 8. The tests are in `state/needless_test.go`, and failed before.

| Form | Cause | Fix |
|---|---|---|
| Commits behind a dead branch stayed parked at a pause or deletion | The release stopped at the fork. It was thought that the fork would have to be dropped, which only an export can justify | The pause strands them, as a move always did. Stranded commits are copies, and pass over a fork that stays parked. They now pass over the rest of that branch too |
| The last commit before a round trip was read after it | The other host's stranded commits went first, and passed over it | A head that leads back through them marks it, and it goes out ahead of them. An `#identity` stands between any two hosts' commits |
| A new host sent a commit out of order, and then a break | The late commit began the doubt again | Not if a commit to which a head has led builds on it, and stands before it in the stream. In a second reading it stands after it, and strays may come along, so the doubt does begin |
| A tombstone was undone while commits were on their way | The state had refused them, and ingest had let later claims go before it knew. A host's `#sync` or pause then passed the gap. A key that changed back did the same | Such a claim notes the refused commits as unread, which already holds back a `#sync`, a status and a first commit |

A model-run check played 180 random stories of a gap, a dead branch and a pause or deletion on the real program. Of those 61 ended short before, and none after.

## What the seeds found besides

Each was there before, and has a staged test that failed without its fix.

| Seed | Fault | Fix |
|---|---|---|
| 6827 | **A false status.** One page of the directory had a round trip and then a tombstone. When that was undone, no return showed, and a status from the absence went out | A tombstone that ends such a page begins the doubt |
| 1977 | **An account stayed behind** until a sweep. Its host had shown it as inactive, and a commit that was then read again counted as a sign that it was in step | That commit has the host asked |
| 31007035 | The same, after a takedown. A resync with no export ended the check, though the host had shown a later rev | It no longer does. A later commit that was refused is still forgotten there, until the next commit or sweep |
| 15573 | A late commit closed the gap before a head, and made the relay forget that head. A deletion then left all parked | The head is kept |

## Wrong guesses

- That ingest had closed its batch before the receipt. In seed 736 it had the receipt, and the claims were already in the open batch. The second try covered only that, and seed 31005300 was the first kind.
- That any refused run would do as the sign. The third try also met a plain change of key, whose commit in flight can never go out, and set the host back for it (seeds 222 and 10166). The run's row now keeps which commits the state itself refused, and under which key.
- That whatever precedes the last relayed commit in the stream, behind a fork, is dead. A model-run check found seed 32007506, in which that last one was a late commit of the dead branch. What the stream's latest commit builds on now counts as living.
- That the earlier stay's commits always come before all stranded ones. After two round trips they lie among them, and seeds 6476, 13787 and 14860 had commits of two hosts with no `#identity` between.

## Counts

| `TestSeeds`, 1 to 20,000 | Before | After |
|---|---|---|
| A valid commit went out as a `#sync` | 24 | 4 |
| A valid commit was passed over | 7 | 4 |
| One stayed parked at a deletion | 2 | 0 |
| A false status, or an account that stayed behind | 2 | 0 |

The first row's gain is no fix. The oracle has a new excuse for [the pair](../histories-that-look-alike.md#an-older-tree): a host that consumers' last commit is not from has announced an older tree. Any change also reshuffles the runs that it touches, so some seeds pass by luck, and these seeds guided the fixes.

A model-run check then ran 7,000 fresh seeds. Six failed, each as it does without these fixes.

## What is left

| Seeds | What happens |
|---|---|
| 8214, 11400, 18254, 19704 | A host in doubt announces a tree and leaves it, which breaks the chain on purpose. The excuse does not cover that. 19704 was not read to the end |
| 3870, 16949, 32002656 | Round trips in a row, or one with a dispute. Not traced to the end, and still the open bug "needless sync" |
| 33007478, 33009315 | No move. One has a dispute, a replay under new seqs and an import, and in the other a deletion overtakes a first commit that still waits. They belong to that bug too |
| 17040 | Commits behind a lost activation, a tombstone, and a dropped backlog that forbids their second reading |
| 13663 | The old host wrote a higher rev while the directory still named it |
| 751, 1867, 2522 and 2581 of `TestStrandingAmongAllFaults`, 1 to 3,000 | They failed before too. In the first two, commits stay parked at a deletion while the host's calls fail |
