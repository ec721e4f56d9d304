# edge/01: one replay halts a follower whose plan has a rate

**Found by** a model-run check, in `finds-0.8/edge`.

**How it showed.** One consumer replayed 41 MB in a second, and the follower's live feed stood for the 200 s that its rate took to pay for that.

**Cause.** Only the live call waited for the rate, and replays went into the same debt.

**Fix.** A payer has two debts (`access.Pace`). Live bytes wait only for each other. Replays wait for both, and a follower's calls for history now wait too, with signs of life. The same holds for a consumer's own replay beside its live stream.

**A second bug, which the test found.** The paced replay was closed with 1011. A reader had waited over 15 s for another's block, which then ended short of its place, and `cache.retry` counted that wait as failure. A slow link would do the same. It now tries again.

**Cost.** A payer whose live streams take its whole rate gets no replay. A follower's answers come whole, so a paced replay moves in steps of up to 8 MB.

**Test.** `TestAReplayKeepsToItsRateAndDelaysNoLiveEvent`. The case holds.

It also ran with 400 MB: the follower at 200 KB/s, and the consumer at 2 MB/s. At 200 KB/s the consumer was ended after ten minutes, as the manual says.
