# N16 and N35: "erased" was said while the account's commit lay on the stores, waiting for the directory

**Found by** two model-run checks of the leads, on afaf386.

**How it showed.** With the feed halted, `accounts redact` ended in 2 s, and the record stayed in `extents/`.

**Cause.** The erasure passed over open extents in which nothing had been claimed. It must, since an idle writer keeps two for good.

**Fix.** Each store reports the open extents of which it has bytes, and the erasure waits for those that are older than the redaction. If one is claimed in meanwhile, the erasure goes back to waiting for its release.

**Cost.** An erasure can wait for the end of an outage of the directory.

**Test.** `TestAnErasureWaitsForBytesThatWereNeverClaimed` (sequencer/upkeep).

Both cases now give no verdict: the command waits through their outage, where it said "erased".
