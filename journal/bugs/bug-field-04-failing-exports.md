# One host's failing exports kept all backfills refused (field/04)

**Found by** a model-run check that staged the habits of real hosts.

**How it showed.** 100 refusals among 400 accounts took minutes, and a host that answered 429 took a quarter of an hour.

**Cause.** A failed account slept in one of its host's three places, and a pause was waited out unseen.

**Fix.** A failed account goes to the end of its line. A line has 30 s of credit, and earns 2 s with each export; without any, its accounts are left to the log. A reader reports a pause at once, and a paused line goes on while any other host gives exports.

**Elsewhere.** A host that no node reaches uses the same credit.

**Test.** `TestAccountsThatFailAmongSoundOnesHoldUpNoImport` and `TestAHostThatOnlyAsksForPausesHoldsUpNoImport` failed on 1879d136. The find's cases hold.

**Cost.** None measured.
