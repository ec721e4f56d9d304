# S8: one damaged event or object stopped rewriting, or a consumer, for good (K2, K37)

**Found by** a model-run check of the known bugs, at afaf386.

**A rotten object** closed every consumer that reached it with 1011, because only a missing object counted as gone. A block or index that fails its checksum, an object that is too short, and another segment in its place now count too, after the same two looks as any loss. The consumer gets the cursor behind that block.

**One bad bit in an extent** stopped rewriting until `skip-lost`, and so the feed once the store was full. The relay now gives such events up by itself when room runs out, under the rule of [C1](bug-C1-sound-copy-given-up.md). A file that is only missing is still left to the operator.

Giving damage up at once was simpler, and was not used: it cannot be undone, and until room is short, waiting for a good copy costs nothing.

**Cost.** Events that fail their checksum on every store can be given up without an operator.

**What is left of K2.** The bucket has the only copy, so nothing could mend a rotten object, and it is not read ahead of need. Only the consumer's error and the edge's log show it.

**Tests.** `TestAConsumerIsLedPastARottenObject` and `TestOneDamagedEventDoesNotStopTheFeed` (test/regress/stores).
