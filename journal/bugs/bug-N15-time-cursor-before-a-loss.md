# N15 and N34: a time cursor skipped the event before a given-up loss

**Found by** model-run checks of the stores and of the operator's tools, which showed a lead on the running program.

**How it showed.** After `skip-lost`, a consumer that resumed inside the last commit before the loss got none of its other records.

Its cause, fix and test are in the first row of [the leads](bug-edge-leads-of-loss.md). Its case holds.
