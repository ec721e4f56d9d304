# size/02: imported identities expire together

**Found by** a model-run check in `finds-0.8/size`.

**How it showed.** Thirty days after an import, every event waited for a lookup, and the feed fell behind at 4,000 commits/s.

**Cause.** An identity was looked up again, ahead of its event, once it was 30 days old. All imported ones have one date.

**Fix.** An expired `did:plc` that the change feed keeps current goes on serving, and joins a line for spare lookups. Expiry also let the state forget old spans of distrust. Keeping those for ever would not have brought back the ones that are forgotten already. So the leader goes by the date: an identity that had expired when the directory last went back still waits for its lookup. That needs no new version. Spreading the lifetime by the DID's hash was not tried, since it only lowers the peak.

**Test.** `TestAnExpiredIdentityServesWhileItIsRenewed` and `TestOnlyAnIdentityThatNothingSpeaksAgainstServesPastItsLifetime`. The case holds, with a worst p99 of 0.93 s. Ten times its rate was not run.

**Cost.** An answer that the directory has removed without a trace serves a little past its 30 days, until its renewal.
