# L4: after a restore, one read error deleted a sound segment

**Found by** a model-run check that followed leads from the code.

**How it showed.** A file that could not be opened for a moment, two passing `EIO`s, one false `NoSuchKey` or one wrong bit from the bucket each cost all 414 events of a segment that had been written since the backup.

**Cause.** The store and the sweep decided by themselves that a file which they could not describe was worthless, and never told the leader of it.

**Fix.** Every file that is to go is now offered to the leader, with what kept it from being read, and one pure function decides (`upkeep/unknown.go`).
An unread or damaged file from before a jump stays while any event from before that jump is in no segment, and for [one retention](bug-L5-unknown-files.md) if its id is unknown. It is read again with each plan or sweep.
While one is unread nothing is called lost, and `cluster status` names it. The bucket is asked three times before an object counts as damaged.

A restore without `--archive` also offered `skip-lost` for events that the bucket held. A state with archived segments now calls nothing lost before a sweep. No test shows that part, and a backup from before the first upload is not covered.

**Cost.** One more call for each plan that deletes something. A file that stays unreadable holds back `skip-lost` until an operator deletes it.

**Tests.** `TestASegmentThatCannotBeReadAfterARestoreIsKept` and `TestWrongAnswersOfTheBucketAfterARestoreDeleteNothing` in `test/regress/restore` fail at afaf386; `upkeep/unknown_test.go` has the rule. All five cases hold.
