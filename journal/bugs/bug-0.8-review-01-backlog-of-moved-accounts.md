# A backlog of accounts that moved long ago was lost, or stood

**Found by** a model-run check, `review`.

**How it showed.** A sound host's 2,000 accounts had moved there 300 days before. Of 120,000 commits in its backlog 56,464 never went out. With 900 accounts nothing came for 12 minutes.

**Cause.** Every commit of an account that had ever moved was parked until the stream brought its head. Beyond 65,536 for a host the oldest were dropped, and at a small host each drop set the stream back.

**Fix.** [The doubt ends after a week](../a-doubt-ends.md). Within it, the host's share of the disk is the bound, and beyond that a `#sync` stands in with no second reading.

**Elsewhere.** A mirror's import had no dates, and now has. An old return, or an audit log that failed, no longer costs a check. Each release of a commit in doubt searched past all earlier ones.

**Cost.** P3 trusts a host's clock to within a week. One account's release can be eight times as long.

**Tests.** `TestABacklogIsTheSameWhateverItsAccountsPast`, `TestAMirrorDatesTheMovesThatItImports` and `state/week_test.go`. Both cases hold.
