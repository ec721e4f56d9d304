# Q44: after a restore, an erasure ended while a store that had the bytes was down

**Found by** a model-run check of the fix for [N43](bug-N43-late-store-keeps-erased-bytes.md).

**How it showed.** Five minutes after the restore the record counted as erased. The store deleted it within 15 s of its return.

**Cause.** A restore removes every member, and awaits the stores for 5 minutes. The manual did not say that a later one is a removed node, whose disk the operator must wipe.

**Open.** The case still shows, and `TestAnErasureWaitsForAStoreThatIsSilentSinceARestore` is expected to fail. A restore usually follows the loss of machines, and a node that is no member cannot be removed, so a wait without end would hold up every later erasure for good.
The same five minutes end the wait before events are called lost.

**Left to try.** Let `cluster remove` take an awaited store, and wait for that or for its return, with no time limit.
