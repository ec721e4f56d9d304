# W5: an `options_update` after a restart skipped events

**Found by** a model-run check of the feeds, at afaf386.

**How it showed.** After a restart a consumer resumed, and added an account to its filter. That account's next post never came, and a `progress` moved the cursor past it. No ping came meanwhile.

**Cause.** A consumer took a new filter, and sent its pings, only at the top of its loop. Inside a jump of the seq it waited in the cache for the next event, and then picked that event with the old filter. Any other wait there did the same, such as one for a store.

**Fix.** A write goes out only if the filter that picked it is still the newest; otherwise it is picked again. So whatever is passed over under a filter was in the log before the next filter was read. Pings have left the loop: the socket sends one whenever nothing has gone out for 20 s.

**What failed on the way.** The report proposed moving the consumer to the end of the jump. That cures one of the waits only, so it was not used.

**Cost.** One more goroutine for each consumer.

**Tests.** `TestANewFilterHoldsWhereverItsConsumerWaits` and `TestASilentStreamIsPingedWhateverItsConsumerDoes` (role/edge). Both fail without the fix.
