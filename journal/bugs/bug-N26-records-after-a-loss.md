# N26: the first records after a loss were skipped

**Found by** a model-run check of the feeds, which showed a lead on the running program.

**How it showed.** A consumer that was 35 records into a commit when it met a loss lacked the first 35 of the next commit.

Its cause, fix and test are in the third row of [the leads](bug-edge-leads-of-loss.md). Its case holds.
