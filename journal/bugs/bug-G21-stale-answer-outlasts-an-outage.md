# G21: under `flow`, a stale cache undid a move for good

**Found by** a model-run check of the fix for Q67, which caused it.

**How it showed.** An account moved. While the change feed was away for 20 s, its old host said "deactivated", and a cached lookup named that host. The account was still there, and deactivated, long after the feed's return.

**Cause.** Under `flow` a lookup may replace the feed's word while the feed is away. The feed never repeats itself, and nothing else looked again.

**Fix** (`sequencer/overruled.go`). Each such account is looked up again when the feed is back, and the feed's word then outranks the cache. A new leader finds them by comparing the feed's recent words with the stored identities.

**Cost.** Under `flow`, each new leader reads the changes of the last hour or two once. During the outage itself the old host still counts, as `flow` allows.

**Test.** `TestTheFeedsReturnUndoesAStaleAnswerThatFlowed`.
