# S4: a partial fault, or a second one, stopped the feed or some hosts

**Found by** model-run checks of Raft and of the whole system, at afaf386.

Each time, something that was alive could not get its work done, while another node could have.

| Fault | Cause | Fix |
|---|---|---|
| The leader reaches only the other voters | Only its own hearing counted | Each voter reports how many nodes it hears. The leader gives way to one that hears more, if its own are too few for the feed or half as many (`plan/successor.go`) |
| Lookups fail for the leader alone | Only the change feed could move the lead | It has the voters look up an unknown DID, and gives way to one that is answered. Health and `explain` say that lookups fail. A 429 moves nothing |
| One link to the leader drops large packets | One late link was held against nobody | Every ingest node probes the leader, and that link alone demotes it |
| A node reaches the directory but no host | The directory spoke for the whole outside | The leader names hosts that other nodes hear, and the node must reach one |
| One host blocks one node | Hosts moved by load alone | A host whose reader fails to connect goes to the next node, with a doubling wait (`plan/stranded.go`) |
| One node has lost the outside, and another its disk | A demotion took every role, and three nodes had room for one | A cause takes only the roles that it hampers, and the limit counts each cause apart |

**Options left.** The age of a batch without a receipt is a more direct measure of the link to the leader, but a node with events then looks late beside an idle one whenever the feed waits for the directory.
Having a node probe the hosts that it last heard would keep it demoted for as long as those were down.

**Cost.** A host that is down for everyone is moved a few times in its first hour, and each new reader dials it quickly at first. At most 20 move in a second.

**Five nodes that split three to two** (`split-3-2`). A batch had its seq once two stores had it. If just those two were then cut off, every edge waited for it until they returned.
With five voters a writer now waits for a third copy, while the view has three stores (`extent/placement/third.go`). So the small side confirms nothing in the moment for which it still reaches the leader.
Waiting without end was rejected: with three stores, one bad link would stop a node's hosts for good. A writer makes do with two after 1 s, by when one that is being cut off has lost its session.
With five voters an event now takes as long as the slowest of three syncs, and a store that hangs holds its writers for 0.4 s, or for 1 s if there is no other. The case holds, but it often did before as well, so the unit test is the evidence.

**Still open.** Two stores that go on alone for over a second, and lose the leader only then, still stop the feed. Nothing is lost. Sending the third copy by way of the leader was built, and taken out again. On a busy machine the test's event had its third copy in 5 runs of 9, and the other four failed as before. It has to notice the bad link, dial again and get a new extent within the writer's second. To wait longer would hold up every writer behind a store that hangs.

**A way round in the writer would pass the test, and mend only its first seconds.** The test's cluster was left with its first cut, on virtual time, with two seeds. After 1 s the third store was still in use. After 3 s and 23 s it was demoted for its links, and the status showed two copies. From then on no writer wants a third, and no extent is issued on that store. The test posts its event before that verdict.
So a fix must also keep a demoted store in every extent, and wait for it. That undoes the demotion, by which a store whose links are merely slow delays no event. Two histories look the same when an event is confirmed: the two sound stores go on for hours, or they are cut off in the next moment. Waiting for the third delays the first, which is far commoner. Not waiting stops the second, and loses nothing.

**Tests.** `regress/leader/stuck_test.go`; in plan, `TestTwoNodesOfThreeThatAilDifferently…`, `TestOneBadLinkToTheLeader…`, `TestALeaderGivesWay…` and `TestAHostThatOnlyItsReaderCannotReach…`. `TestTheSmallSideOfASplitConfirmsNothing…` (placement). The other eight cases hold.
`TestTheLargerSideOfASplitGoesOn` is expected to fail.
