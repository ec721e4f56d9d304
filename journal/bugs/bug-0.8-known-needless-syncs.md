# The seeds that passed a valid commit over

**Found by** [the accounts' simulation](bug-needless-syncs-and-dead-branches.md), and three seeds by a model-run check, `review`. They were the known issue "needless sync", and the limit "changes in a row". All 18 still failed after [the doubt had its end](../a-doubt-ends.md), since their moves are seconds old. An *s* marks a seed of `TestStrandingAmongAllFaults`.

## Fixed

The tests are in `state/stays_test.go`.

| Seeds | Cause | Fix |
|---|---|---|
| 3870, 16949 | Only one host's commits could be stranded, so a third change dropped the second's. No head then led back to the first's either | Each stay is stranded, with an `#identity` between, and the minute begins again |
| 33007478 | A commit that was read again began a doubt for an account that had never moved | Only where a doubt can have ended |
| s2522 | A late commit began the doubt again, since its successor had no `since` | Its tree is a link, if it follows that successor in the stream |

In seeds 1 to 1,000 the first fix delivered 530 commits more, of 393 more that were sent, and `movedAgain` fell from 208 to 183. None of those seeds failed, before or after.

## Open

Each has a story in `TestACommitOutlastsOverlappingFaults`, which is expected to fail. They replace a test that joined four seeds.

| Seeds | Cause | What a fix needs |
|---|---|---|
| 17040, 50001566, 50002952, s2581 | A tombstone drops the parked commits, and a dropped backlog forbids their second reading once it is undone | Parked commits of an account with no home |
| 32002656 | Commits that are parked in a dispute are not stranded at a move | A later fence that vouches for them. Their host may never have been the account's |
| s1867 | Commits wait for their stores, and a second inactive status lets the first pass them | A queue of statuses |
| s751, and probably 33009315 | A deletion passes commits that wait for a second reading of a stream which has been lost | To know that the reading is over |
| 50000954 | A tombstone and its undoing in one page count as a round trip, and a gap follows | A page that tells a tombstone from a document with no usable host |

None was built. Each takes three faults, or ends with the account's deletion.

## Stated limits

In 8214, 11400, 18254 and probably 19704, a host in doubt announces a tree and leaves it. In 13663 the old host wrote a higher rev while the directory still named it, and revs do not go back. The manual has both, and the oracle has no excuse for them.

## Fresh seeds

Of 3,000 from 60000001, one failed: 60001523 has a round trip, a new key, two lost streams and two lost activations, and was not traced to the end.

Seed s898 relayed a stray. A tombstone had dropped it before a head could disown it, the doubt ended, and a second reading then brought it back as a `#sync`. A moved account's commit from before the last relayed one in its stream now begins the doubt again. Other changes had reshuffled that seed by then, so only `TestASecondReadingBringsNoStrayBackAfterTheDoubtHasEnded` shows it. Seeds s1 to s1500 then passed.

**Counts.** Of seeds 1 to 1,500 of `TestStrandingAmongAllFaults`, 04992419 fails 751, and bdc5b4b9 fails 897. In 897 an account moves and is deleted while its commits wait for their stores, and the deletion overtakes the new host's commits.
