# Q44: after a restore, an erasure ended while a store that had the bytes was down

**Found by** a model-run check of the fix for [N43](bug-N43-late-store-keeps-erased-bytes.md).

**How it showed.** Five minutes after the restore the record counted as erased. The store deleted it within 15 s of its return.

**Cause.** A restore forgets every member, and awaited the stores for 5 minutes, because a node that is no member could not be removed. Silence then ended an erasure, and let events be called lost.

**Fix.** The state lists the awaited stores, with no time limit (`state/members/awaited.go`). One leaves the list when it joins, when a new node takes its address, or by `cluster remove`. The status, `skip-lost` and the erasure name it. Each folder takes the list from the view, so a second restore awaits the same stores.
Losses wait only while the window has events from before the restore. An erasure waits for good, as for a member that is down, since a disk that is switched off expires nothing.

| Option | Why not |
|---|---|
| Only drop the time limit | The wait was worked out from the present members, so it would begin again when a store's successor left |
| Bar a removed store for good, like a member | A member is drained first. This one may have the last copies, and `remove` asks for no confirmation |
| Any node at its address replaces it | A store that has only moved there says nothing of the other's disk |

**Cost.** After a restore onto new addresses the operator must remove each lost store, also one that was removed after the backup. Until then the feed runs, but erasures wait, and rewriting stops at the first missing event, as it does before `skip-lost`.

**Tests.** `TestAnErasureWaitsForAStoreThatIsSilentSinceARestore` (upkeep) was expected to fail, and passes. `TestWhatEndsTheWaitForAStoreAfterARestore` (state), `TestAStoreThatIsLostAtARestoreIsAwaitedUntilItIsRemoved` (test/regress/restore).
