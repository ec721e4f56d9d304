# K25: a valid commit that names a path twice became a `#sync`

**Found by** a model-run reading of the manual's caveats. All three recorded cases from the reference PDS showed it.

**Cause.** A record that a later op replaces is in neither signed tree, so it must not go out. The reference PDS also gives each op the `prev` from before the commit, so the ops cannot be undone one by one.

**Fix.** Each path's ops are folded into the net one, with the first op's `prev` and the last one's record (`event.FoldOps`). That is verified like any other. A sequence that cannot be is refused.
[The first design](../verifier.md) had rejected this, since consumers get ops that the host never sent. But ops are unsigned, the net op is what the signed trees prove, and indigo's verifier refuses the host's own.

**Failed (Q61).** A model-run check of the fix found that a record which changed and changed back gave an update to itself, which indigo refuses. So it does a plain delete and create, which had been left alone. The first now gives no op, and the second an update.

**Cost.** Consumers get an update where the release before passed on a delete and a create of one path.

**What remains.** A commit whose first op on a path is an update or delete with no `prev` still becomes a `#sync`. The old record's CID is then in no block of the frame, the relay keeps no trees, and a host need not keep the old one, so nothing can show that the ops are all.

**Tests.** `TestOnePathTwice`, `TestRecordedFramesGiveTheirFacts`, `TestACommitThatWritesARecordTwiceStaysACommit`, and the story `samepath` against the reference PDS. The simulator's `path_twice` now demands the commit. `TestACommitWhoseOpLacksPrevStaysACommit` shows what remains.

**A case that does not hold.** A random check of folds still has indigo refuse 24 commits in which no path is named twice. Each is for an update to the same record, which the reference PDS sends, and which goes out unchanged as it always has.
