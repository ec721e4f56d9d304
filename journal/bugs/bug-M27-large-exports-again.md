# M27: four large exports stopped a host's small ones

**Found by** a model-run check of the fix for [N27](bug-N27-behind-large-exports.md).

**How it showed.** With four large accounts of one host in a resync, a small one waited until one of them ended. With 260, no check of that host began.

**Cause.** Only a job that was known to be large took one of the host's two turns. One that grew large took none. And each job that waited for a turn kept its place among the host's 256.

**Fix.** A download that grows large takes a turn, or ends and gets in line. At most 32 wait in that line, and the others try again later.

**Tests.** `TestADownloadThatGrowsLargeTakesATurn`, `TestALongLineOfLargeExportsHoldsNoMoreJobs`.
