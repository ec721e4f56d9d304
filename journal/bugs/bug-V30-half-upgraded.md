# V30: a half upgraded cluster mended no gap

**Found by** a model-run reading of the changelog's caveats.

**How it showed.** Until every member had left the fifth release, no gap was mended, no erasure ended and the bucket expired nothing. One dead member kept it so.

**Cause.** A member that is down holds the version back, since it may return with the old program. Repairs need the rules of version 6.

**Fix.** This program serves only at version 6 or later (`model.OldestServed`). Its leader moves older data there before anything else, whoever is down. That is safe because no earlier program can call it: those speak only gRPC, which is deleted, with the branches that served a lower version. Old logs are still applied by the old rules.

- A node whose folder is below version 6 exits if a `--join` address proves the secret and offers only the old protocol, unless another node with a vote or a leader answers. A node that has moved on only logs it, so a forgotten spare stops nobody.
- A node exits if the sixth release leads it at a version below 6.

**Cost.** From a release before the sixth, every node must be stopped first, or the cluster rolled through the sixth. While such a relay's first start waits for the time, it serves no replays.

**[O5](bug-O5-procedures.md) is not mended, but has become the rule.** The way back from a release before the sixth is the copy of the folders. Releases two to five could be put back while a member was down, and no longer can. Its expected failure is removed.

**Tests.** `TestAClusterWithAllNodesStopped` (test/upgrade) wants the refusal and a folder that the old release still opens, and then a resync while a member is down, from each release. `TestAClusterThatTheSixthReleaseHasHalfUpgraded`, and `TestANodeOfAnOldReleaseIsNamedOnlyIfItHasTheSecret` (rpc). They replace the two rolls from the fifth release.
