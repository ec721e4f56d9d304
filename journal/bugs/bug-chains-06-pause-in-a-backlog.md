# chains/06: a short pause in an old backlog put a repair off, with no sign

**Found by** a model-run check of commit chains.

**How it showed.** A host replayed commits that were 4 and 3 hours old, 3 s apart, and then left out a new one. After 160 s there was no `#sync` and no `desynchronized`.

**Cause.** An old event after a lull shows a stream that runs late, and a check waits that long for it. That wait told consumers nothing.

**Fix.** They are [told after two minutes](bug-accounts-06-behind-with-no-sign.md), for a lost status too.

**Left.** The `#sync` itself still waits for the lag, up to 12 hours, or for the host's next commit. A stream that is truly three hours late, with an event each hour, gives the same frames at the same moments if it is dialled 3 s before one. To disbelieve the lag would trade this delay for the loss of that host's commits.

**Cost.** As there.

**Test.** Both rows of `TestAWaitForAStreamThatSeemsLateIsToldAsDesynchronized` fail without the fix.
