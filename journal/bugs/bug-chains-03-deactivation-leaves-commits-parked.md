# A deactivation overtook the commits behind a gap

**Found by** a model-run check of commit chains.

**How it showed.** A stream left out one commit and brought ten. The account deactivated 1 s later, and consumers got none of them.

**Cause.** Only commits that chained were released before an inactive status, and an inactive account is not resynced.

**Fix.** From version 7 on they go out first, behind the gap's `#sync` (`releaseOverGaps`). Not so a disputed commit, one that may be from before a move, a fork that the stream has left, or a gap that a second reading may yet close. The first attempt released such a fork, and so lost the commits of the live branch; an existing test showed that.

**Elsewhere.** A move, a new key and a tombstone ([known/07](bug-known-07-parked-commits-at-a-move.md)).

**Tests.** `TestCommitsBehindAGapGoOutBeforeWhatWouldStrandThem`.

**Cost.** That `#sync` is of a verified commit, with no export. A commit that would have closed the gap after the status is passed over.
