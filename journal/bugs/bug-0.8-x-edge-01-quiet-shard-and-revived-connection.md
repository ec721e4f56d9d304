# x-edge/01, 02: a quiet shard cannot resume, and a revived connection ends its successor

**Found by** a model-run check of the fixes of quotas (`x-edge`).

**How it showed.** With no history left, a shard with no accounts got 429 after a break of 6 s. And when a lapsed connection came back at one node, the one that had taken its place at another was ended.

**Cause.** Only a filter's cursor was allowed the age of a progress message, though a shard lives on those too. A lapsed connection was counted again with no look at the other nodes.

**Fix.** A shard gets the same allowance. A connection that revives when its payer has no place left is the one that ends.

**Test.** The tests are in `shards_test.go` and `revive_test.go` of `test/regress/access`.

## A revival in the first seconds

**Found by** that test, which failed once in a full run of the checks. The old node went by its last report, which was from before the successor came. So it counted the revived connection again, and the surplus then ended the newer one.

A revived connection now counts only after two more reports, and can be replaced meanwhile. `TestARevivalAtAnyMomentSparesTheSuccessor` tries 48 timings, and fails at the first without that wait.
