# The rehearsal of a cluster never started

**Found by** a model-run check (ops/06).

**How it showed.** Three new nodes with the live cluster's secret rehearsed a restore. The restored one waited for the live nodes to stop, with no skip.

**The cause.** A restored node greets the members that its backup lists, which is what keeps a mistaken restore from leading a second feed. The manual did not say that a rehearsal needs a secret of its own.

**The fix.** The manual and the wait say so. The case holds by that text, and its control is the corrected recipe.

**Test.** `TestARehearsalOfAClusterIsToldToTakeItsOwnSecret`.
