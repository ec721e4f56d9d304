# Cold edge and unused edge (V42, V43)

**Found by** runs on nine machines, and [listed](bug-V40-work-moves-where-there-is-no-room.md) by a model-run check of the journal.

**How they showed.** A crowd that moved to an edge which had just started or recovered was up to 30 s late. An edge with no consumers and a narrow link took the whole feed, and its node was demoted.

**Cause.** A spare took everything, as urgently as for live consumers. Readiness did not ask what an edge held.

**Fix, cost and failed attempts.** [what-a-spare-holds](../what-a-spare-holds.md).

**Tests** (regress/zones).

- `TestAnUnusedEdgeOnNarrowLinksIsNotDemoted` was expected to fail. It now runs for 20 s in place of 8, and also on a link that is too narrow for records.
- `TestAnEdgeThatHasJustStartedServesAConsumerThatMovesAsAWarmOneDoes` was expected to fail, and **is changed**. Its consumer took a cursor 3 s before the restart, and moved once the edge was ready. So any wait for readiness made the cursor older than a warm edge could serve. It now has missed the 3 s before the edge is ready, which is the same for an edge that does not wait. The link and the limit are as before, and the wait may be 12 s at most.
- `TestNoEdgeWaitsToBeWarmWhileMostAreCold` is new.

Neither has been staged on separate machines.
