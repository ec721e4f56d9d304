# K35: a sequencer with no room for a snapshot refused each one in silence

**Found by** the project's own bad day, in which a store filled a spare's disk.

**Cause.** The receiver deleted what it had, and so looked neither full nor stalled. The leader went on waiting for it as its next voter, which also held up a drain.

**Fix.** Such a sequencer now counts as stuck, as in [S3](bug-S3-stuck-voters.md). `cluster status` names the cause, a voter's health fails, and after `--repair-after` another spare is seated in its place.

A store on the same disk used to take whatever room came free. It now counts as full while its node's sequencer lacks room for a snapshot, if the other stores are enough. So that room comes back as its events expire or are archived, and new events have one copy less meanwhile if there is no other store. This was not shown on the program, which takes a state of over a gigabyte. A reserve of the state's size on every store was not used, since it would have stopped the feed of nearly full clusters at the upgrade.

**What is left.** It still needs room for its state and one snapshot. Dropping the old state first would take away a voter's data before it had any other.

**Test.** `TestAMemberWithNoRoomToReceiveASnapshotSaysSo` (consensus), and `TestAStoreCanBeSparedOnlyIfTheOthersSyncABatch` (model).
