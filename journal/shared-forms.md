# Each form is compressed once for a zone

## The problem

At 83d8e9e, `nine-nodes` spent 666 µs a commit on compressing and JSON, and the same load on three nodes 262. Every edge made every form that one of its consumers took.
Most of it is deflating whole frames, for five consumers. Passing the feed down the tree took another 162 µs: 94 for three roots to pack it as in a segment, and 68 for six children to unpack it.

## Who compresses

| Option | Outcome |
|---|---|
| A quicker encoder of our own, with fixed Huffman codes | Not built. It would still be paid by every edge, and the library's is well kept |
| The parent passes its forms down the tree | Not built. Three roots would still each make them, and a cluster or zone of three has only roots |
| One maker for each form, which pushes | Not built. Deflating frames at 20,000/s takes most of a core, on one node. It also needs subscriptions, and their repair |
| **The edges take turns by block, and the others ask** | Chosen. A call has no state, and the work spreads evenly |
| Once for the cluster, not the zone | It would add about two bytes between zones for each byte of feed |

- A block is named by its seqs and its count of redactions. A maker whose block has other bounds, or other redactions, declines. The beat makes blocks the same on all edges.
- Only the compressed bytes and their ends travel. Each edge still makes the JSON, which it needs for its filters, and which costs about what receiving it would.
- Any answer but the block has one result: the edge makes its own, and passes over that maker for a time that doubles. So an old program, an idle edge, one without proofs and a hung one need no cases of their own.
- A block with a message of over 60 KiB is never borrowed. A consumer that stalls inside such a message lets go of it and reads it again, and another program might compress it differently.
- A block under 24 KiB is not worth a call, so an idle relay makes none.

The first absences lasted up to 30 s, and each success took off an eighth. On a machine at twice its cores, every maker was soon absent, and 283 of 319 µs of deflate were each edge's own again.
They now last up to 10 s, and each success halves them.

## What travels down the tree

A child now asks its first choice for whole blocks as they are. That is twice the bytes and no work. It asks any other parent for packed ones, as it does for records alone or for a shard.
So where a link is too thin, the race that a lag starts is won by a packed stream, and nothing has to measure the link.
MinLZ was weighed on paper: 27 µs for nine nodes, to save a quarter of the bytes.

## Results

`nine-nodes` cut to 4,000 hosts, 300,000 accounts and 32 s, with frames of 5.6 KB, on a quiet machine of 32 cores. Three alternating runs each, at 951d4d05, which has the beat and still has gRPC.
"Without" is that commit with both changes switched off. The parts are medians of 8 s of `perf`, in µs a commit. No run lost or changed a message.

| | Nine nodes, without | Nine nodes | Three nodes, 83d8e9e | Three nodes |
|---|---:|---:|---:|---:|
| CPU a commit | 1,891 to 1,909 | 1,573 to 1,712 | 1,017 to 1,269 | 777 to 842 |
| Worst-10-s p99, ms | 123 to 179 | 100 to 129 | 68 to 69 | 64 to 66 |
| Deflate and zstd | 602 | 93 | 279 | 89 |
| Packing and unpacking | 157 | 0 | 0 | 0 |
| Asking | 0 | 23 | 0 | 9 |
| gRPC and the scheduler | 276 | 430 | 152 | 151 |

On nine nodes the two changes save 670 µs of compressing, and the total falls by only 310. The calls and the plain bytes take 180, and the rest is spread over parts that did not change, perhaps through colder caches.

The leader was then the only full node, and every event waits for it, so it now has no turns. That was not timed by itself.
