# Y31: after a restore, a store is forgotten when an edge moves to its address

**Found by** a model-run check of the fixes for restores.

**How it showed.** After a restore, an edge started with its own folder at the address of a store that stayed down. The store left `cluster status`, and a redaction said "erased" in 5 s, while that store's disk had the bytes. With the edge at its own address, the erasure waited.

**Cause.** A restore remembers only the stores. So `welcome` (state/members) can tell that a store has moved, but takes a former edge, ingest node or sequencer for a new node, which replaces the store. No fix caused it: those for [G15](bug-G15-member-that-moves.md) and [Q44](bug-Q44-erased-beside-a-forgotten-store.md) both leave it out.

**No fix was tried.** A restore might remember the ids of all former members, so that none of them counts as new.

**Test,** expected to fail: `TestAStoreIsStillAwaitedAfterARestoreWhenAnEdgeMovesToItsAddress` (sequencer/state).

**Since.** [Recorded identities](../recorded-succession.md) replaced this, and say what is left.
