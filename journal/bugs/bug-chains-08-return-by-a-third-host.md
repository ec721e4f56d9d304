# A return by way of two hosts lost commits from before the departure

**Found by** a model-run check of commit chains.

**How it showed.** An account posted three times at a host whose stream was down, and moved on twice and back. A `#sync` stood in for four of five commits.

**Cause.** The departure from a host before the last was not kept, and counted as the beginning of time. At the host's old `deactivated`, dates dropped every earlier commit.

**Fix.** [One rule](../dates-only-ask.md), from version 7 on: no date drops a commit that leads to the host's head.

**Elsewhere.** An unknown past had the same guess ([accounts/02](bug-accounts-02-new-handle-loses-commits.md)).

**Tests.** `TestNoDateDropsACommitThatLeadsToTheHostsHead`.

**Cost.** Such commits wait for the account's activation if it is inactive when they are read.
