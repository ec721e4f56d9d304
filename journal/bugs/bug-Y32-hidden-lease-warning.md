# Y32: a full bucket that no longer frees itself seldom says so

**Found by** a model-run check of the fixes for full buckets.

**How it showed.** A lone node restarted while its bucket was over its quota, so nothing there expired. Health and `cluster status` named the lease in 3 of 115 looks, and the log never did. Otherwise they said "archiving fails, so the stores fill", as for a full bucket that does free itself. So nothing told the operator that waiting was useless.

**Cause.** The fix for [G32](bug-G32-no-lease-no-deletion.md) made that warning matter. On a full bucket the stamp and uploads fail too, and `ArchiveStatus` and `Status` (sequencer/upkeep) show the lease's warning only if there is no other problem. The store reports it in `Sweep.Kept`, not as an error, so it is not logged.

**Fix.** Both show that warning beside the others. It is still not logged.

**Test.** `TestAFailingUploadHidesNoWarningAboutTheLease` (sequencer/upkeep).
