# N24: a host's limit of parked commits dropped valid ones

**Found by** a model-run check of hosts.

With gaps in 2,000 accounts of one host, 14,464 of 80,000 commits never went out. At 65,536 for the host each new commit pushed out an old one, which now goes out as a `#sync` instead: see [L12](bug-L12-parked-commits.md). Test: `TestAGapThatOutgrowsTheBoundDropsNoCommit`.
