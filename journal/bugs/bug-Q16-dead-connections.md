# Q16: connections to the directory that died silently stopped the feed for up to 33 s

**Found by** a model-run check of faults. The release before did the same.

**How it showed.** A lone node lost the packets of its open connections to the directory, while new ones worked.

**Cause.** Only one poll runs at a time. It took a dead connection from the pool and waited 16 s, and the next took another.

**Fix.** A poll that has had no answer for a second, or for three times the last one's time, is made again on a new connection. If that is answered first, the pool is emptied.

**Failed (Q51).** At first a refusal of the second request ended the first, so a slow directory that serves one at a time stopped the feed. A model-run check of the fix found that. Only the first one's failure counts now (`TestASlowPollOutlastsTheRefusalOfItsSecondTry`).

**Rejected.** A shorter timeout would fail every poll of a directory that has just become slow.

**Cost.** One more request, within the rate limit, when a directory becomes slow or silent.

**Tests.** `TestConnectionsThatDieSilentlyHoldTheFenceOnlyBriefly`.
