# One unreadable sector stopped the feed, and `skip-lost` refused

**Found by** a model-run check (seen/02).

**How it showed.** Reads of a lone node's only copy of one event gave EIO. Rewriting stopped, the store filled, and health spoke of a delayed host. No row `Lost` came.

**The cause.** An error of the disk says nothing of what the file holds, so it never counted as a loss, and that had no end.

**The fix.** A file whose reads have failed for 30 s gives `ErrUnreadable` (`store/disk/failures.go`). To upkeep that is a loss with a doubt, which only `skip-lost` gives up. Consumers are still closed with 1011, and a drain does not do without it. Health says that rewriting has stopped, beside whatever else it says.

To treat it as damage would have been less code. But the relay gives damage up by itself when room runs out, and a cable can be mended.

**Failed.** As one of health's caveats the warning was hidden, first by the one on delayed hosts, and then by "the disk is full: wait for old events to expire".

**Test.** `TestEventsThatADiskKeepsFailingToReadWaitForAnOperator`, with ten such events. The simulated disk got `Unreadable` for it.
