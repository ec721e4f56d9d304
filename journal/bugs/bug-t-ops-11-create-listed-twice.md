# A create that was listed twice became a `#sync` (t-ops/11)

**Found by** a model-run check of the operator's tools.

**How it showed.** Consumers got a `#sync` in place of the commit.

**Cause.** `FoldOps` refused any create of a path that an earlier op had created.

**Fix.** It takes the same create again. The net op is still checked against the tree.

**Elsewhere.** A repeated update was folded already.

**Test.** `TestACreateThatIsListedTwiceCountsOnce` failed on 1879d136. The find's case holds.

**Cost.** None.
