# A share follows what a node can carry

## The problem

[On full links](full-links.md), a starved survivor had an equal share or none. With none, the other five filled. Two sound nodes were then demoted within a second, one of them the leader, and the starved one got its work back, since it had rested and looked well.

A trace of the heartbeats showed what a full link looks like. The *quickest* of a node's probes took 20 to 100 ms for as long as its link was full, and under 5 ms otherwise. That is too little for the judge to act on soon: the starved node kept its queue for 17 s, and was then demoted wholly.

## The rule

`sequencer/shares` has one small state machine for each node: whole, falling, spent, holding, rising.

- A *strain* is a queue of over 15 ms on the node's quickest link, or a lateness that less work could mend.
- After 0.5 s of strain its share falls by a quarter, or by half if the wait is over 250 ms. The next step is 1 s later, and the least share is a quarter.
- It falls only while a third of the nodes are calm, and one of those is not much weaker.
- Hosts, the writers' extents, reads and consumers follow the shares. Segments still go by room.
- Where the others have under 60% of the cluster's power, a node is demoted for slowness only once it is spent, or its wait is over a second.

Shares are in the leader's reply to a heartbeat, and not in the state. So they need no version, and a node of 04992419 ignores them: it gets fewer hosts and writers all the same, and sheds consumers by its `EdgeShare`. Every voter keeps them, so an election does not lose them.
