# feeds/08: chosen DIDs stall other consumers

**Found by** a model-run check of the feeds.

**How it showed.** After 60 filters of DIDs whose keys share 18 bits, another consumer's post took 41 to 71 s.

**Cause.** The matcher's index picked a list by those bits, and each removal searched it.

**Fix.** The list is picked by a hash with a random seed. Only DIDs that share all 32 bits now share a list, at 2^32 hashes each.

**Test.** `TestChosenTermsDoNotShareAList`.

**Cost.** One hash for each term of a block; not measured.
