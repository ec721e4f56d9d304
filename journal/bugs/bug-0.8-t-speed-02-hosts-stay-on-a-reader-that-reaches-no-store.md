# Hosts stay on a reader that reaches no store

**Found by** a model-run check (t-speed/02), on real processes. 0.8 has it too.

**How it showed.** Of two readers, one was demoted for slow links. The other then lost its way to the stores. No commit was delivered for as long as that lasted, though the first reached everything.

**Cause.** A role was taken from a demoted node only if a sound one had it. Nothing ranked a node that has stopped below one that is slow. A new rule, which spares the last reader a demotion for a moment's silence, then hid the second fault too.

**Fix.** A node whose work has stopped for 3 s has *halted*. It is demoted even as the last of its kind, and a reader that is only slow takes its hosts.

**Cost.** That second fault stops the feed for about 5 s, in the check's case on real processes. A reader whose way to the stores is only very narrow still keeps its hosts beside a slow one, since moving them would go back and forth.

**Test.** `TestAReaderThatIsOnlySlowTakesOverFromOneThatReachesNoStore` (regress/zones), which the check wrote.
