# G32, and the rest of K3: on a full bucket, a copy of a folder expired the original's window

**Found by** a model-run check of the fix for [Q45](bug-Q45-raised-retention-on-a-full-bucket.md). That fix had itself left out an original that restarts while the bucket is full.

**How it showed.** The bucket refused every PUT. A copy from before the upgrade, with a shorter retention, deleted all 258 of the original's events after 5 minutes.

**Cause.** A store that could not write the lease took 5 minutes of silence for leave to delete what it had expired. Two fixes narrowed that, by remembering a lowered retention and by signalling with the stamp. Each had a gap, since a rival that cannot write is silent too.

**Fix.** No lease, no deletion. Both earlier exceptions are gone, with their state. A relay that holds the lease keeps it by reading, so a bucket that becomes full still gets room back until the next jump. A store that cannot take the lease deletes it, so its holder stops too. Health names the way out, unless uploads fail too ([Y32](bug-Y32-hidden-lease-warning.md)). At first that warning came and went with each sweep, so a fault of 16 s now counts as lasting, like a denial.

| Option | Why not |
|---|---|
| Signal by deleting tokens that were written earlier | They run out, and a bucket that is full at the upgrade has none |
| Write the lease as an empty object, a tag or a copy | Whether a quota allows that differs by server |
| Delete only if the state has the bucket's last level | A copy that is made after the bucket became full has it too |

**Cost.** If the seq jumps, as at a lone node's restart, while the bucket refuses even 60 bytes, nothing there expires until an operator makes that much room. The stores fill meanwhile.

**Tests.** `TestAHistoryThatCannotWriteTheLeaseDeletesNothing` (outside/archive) fails without the fix. `TestAFullBucketGetsRoomBackUntilAnotherHistoryStarts`, and `TestABucketThatIsTooFullForTheLeaseSaysSoUntilItTakesIt` (test/regress/stores).
