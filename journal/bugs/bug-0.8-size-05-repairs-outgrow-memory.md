# size/05: repairs took a node beyond `--memory 512MiB`

**Found by** a model-run check, in `finds-0.8/size`.

**How it showed.** Eight hosts came back with a gap in each of 6,000 accounts. The node grew to 612 or 662 MiB, with 3,951 jobs and 12,011 goroutines.

**Cause.** The numbers of jobs, suspended jobs and remembered attempts were the same with any memory. Whole batches for released commits ([size/01](bug-0.8-size-01-one-hosts-gap.md)) added to that.

**Fix.** All three go by `--memory` (`repair/limits.go`): a quarter of the former numbers at 512 MiB, and all from 2 GiB on. A job in line for a fetch reads its account every 15 s, and no longer every second. The case holds, at 471 MiB.

**Cost.** At 512 MiB, a host whose calls all fail has 256 accounts waiting out their 90 s at once, and not 1,024.

**Not built.** Suspending a job that waits for a fetch. The line is what holds new checks back to the pace of the fetches.

**Test.** `TestRepairsKeepWithinTheLeastMemory` counts the jobs, since simulations have no memory.
