# What would limit it at 100 times the load

600,000 commits/s, 1.5 billion accounts, 3 million hosts: 3.2 GB/s in, and 450 TB for one copy of 72 hours in segments. This is arithmetic from the measured figures, in the order in which the limits would come.

| At about | Limit | Why | What would lift it |
|---|---|---|---|
| 2 to 4 times | Edges' links, under consumers of the whole feed | Eight VMs sent 5.5 GB/s of bare TCP, and the mixed crowd takes 1.2. A drain reaches [about half of that](separate-machines.md#the-last-restart-storm), since its budget is cut too deeply | More edges, or consumers that take records, at a twenty-fifth of the bytes |
| 1.5 times | Edges' cores | Each edge compresses each form itself, which is a third of the CPU when eight serve a [mixed crowd](bad-day.md) | Compressing once, and sending the forms down the tree |
| 2 to 5 times | A whole-feed connection | One link of a small VM carried 50 to 150 MB/s, which is 10,000 to 30,000 events/s | Shards, which exist. At 100 times, 32 or more |
| 7 times | The host table | It is in every voter's memory, is scanned for placement, and takes no more than 200,000 hosts from strangers | Placement by groups of hosts |
| 15 to 30 times | **One sequencer** | A leader with 4 cores was 49 to 63% busy at 100,000 commits/s, so it fills at under 200,000, in one order, and 15 M accounts already take 2.7 to 3.9 GB of memory on a voter. At 1.5 billion most reads would go to disk | See below |
| 10 times | Snapshots | One of 15 M accounts takes about 25 s to send and 20 s to restore, and [begins again](separate-machines.md#the-last-soak) with each new leader. The log that spares a voter one lasts under three minutes at today's rate | Sending Pebble's files, so that a transfer can go on; a log on disk only |
| 20 times | Reading for shards | Each assembling edge makes a call for each batch, and the store reads the whole record to filter it | Batches laid out by shard, with a checksum for each part |
| 100 times | The list of segments | It is in every voter's memory: 15 MB for a window in a bucket, and 72 MB on stores. That would be 1.5 and 7 GB, and 20 to 36 s at each start | Larger segments |
| Any | Fan-out | 300 whole feeds would be 950 GB/s. The test machines' network already failed at twice today's 9 GB/s | Nothing but money: consumers take shards |

Ingest and stores do not appear. They share nothing, so they need only be multiplied: at 6,700 commits/s for each 2-core machine, about 90 machines for the rate, and 18 more cores for rewriting. The window goes to a bucket.

## The sequencer
Chains are by account, so the checks divide by the hash of the DID with no coordination. Only two things are global: the seq, and a host's cursor, which moves with claims for many accounts.
The shape that follows is several Raft groups, each with its share of the accounts and its own order log, and one small group that interleaves those logs by ranges, a few hundred entries a second.
A host's cursor would then be the lowest that all groups have confirmed. That adds one more commit to each event's path, about 5 ms, and each group needs its own fence.
