# N39: `--first-seq` was ignored, and a backup had the wrong format

**Found by** a model-run check of the operator's tools.

- A new cluster began at seq 1 if the flag was on another node than the one that got `init`. The founder now takes the highest of its peers', as does a restored node. In a running cluster only the leader's counts, and the manual says so: a jump in mid-term looks to the other nodes like a log that has gone back. `TestTheFirstSeqOfAnyFounderCounts` fails at afaf386.
- During a rolling upgrade a backup bore the program's version, so the old program refused it. It now bears the cluster's. Only the check's own script shows this.
