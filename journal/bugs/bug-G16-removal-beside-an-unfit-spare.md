# G16: an only spare that never caught up blocked a voter's removal

**Found by** a model-run check of the fix for [Q15](bug-Q15-spare-that-never-catches-up.md).

**How it showed.** With five voters and a spare whose port was closed, `cluster remove` of a voter never ended.

**Cause.** The spare was still wanted as the fifth, and no voter leaves before its successor has caught up.

**Fix.** While a voter is being drained, a fifth that is demoted or does not answer is left out, and three seats are aimed at. It is tried again afterwards.

**Cost.** The cluster may have three voters for a moment, and then four until that spare works.

**Test.** `TestAVotersRemovalDoesNotWaitForAnOnlySpareThatDoesNotAnswer` (plan).
