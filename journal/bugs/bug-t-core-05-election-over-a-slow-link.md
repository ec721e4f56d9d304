# t-core/05: no leader was elected over a round trip of 320 ms

**Found by** a model-run check of the core.

**How it showed.** With 200 ms each way between the two voters that were left, nobody led for the minute that was watched.

**Cause.** A winner gave up after 300 ms without a quorum, before its first answer could come. And the voters' turns were 80 ms apart, which is less than such a link takes, so a split vote could repeat.

**Fix.** A new leader begins to count only once a quorum has answered, or as long has passed as its votes took, up to a second. The gap between turns doubles with each failed candidacy, as the timer already did.

**Cost.** None on quick links.

**Test.** `TestALeaderIsElectedOverSlowLinks` (regress/leader), up to 300 ms each way.
