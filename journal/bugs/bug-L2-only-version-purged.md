# L2: a sweep of a versioned bucket deleted a segment's only version

**Found by** a model-run check of the stores, at afaf386, on SeaweedFS 4.18.

**How it showed.** A sweep ran while other stores uploaded. It deleted a live segment's version, the upload was answered with 200, and the stores dropped their copies.

**Cause.** The purge deleted every listed version that was not `IsLatest`. SeaweedFS writes a version first, and marks it as the latest in a second step.

**Fix.** A listing alone deletes nothing. A key is purged only if its newest entry is a delete marker and the leader says that no segment uses it.

**What was not enough.** The report proposed sparing keys that have no latest version. That still deletes a second try of an upload beside the first, and an upload to a key that was deleted before a restore.

**Cost.** An upload that was sent twice keeps both versions until its segment expires. A sweep makes one more call to the leader.

**Tests.** `TestASweepSparesAVersionThatIsNotListedAsTheLatest` (test/regress/stores) and `TestPurgeSparesAVersionThatIsBeingWritten` (outside/bucket). `checkPurge` now expects both versions of a replaced object to stay. The case holds.
