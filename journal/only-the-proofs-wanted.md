# An edge takes only the proofs that its consumers need

## The problem

On [full links](full-links.md), the whole feed to every edge was 51 of 120 KB for each commit. Proofs are four fifths of a stored commit, and only consumers of frames get them. In the rig each edge has one of those, for a ninth of the feed.

The runs below are of `experiments/collapse`, one each, with frames of 5.6 KB. They shared their machine with builds and tests, so the bytes are firmer than the seconds.

## The design

A `Selection` has the shards that are covered, and those of them that have their proofs. It names what a reader needs, what a store or parent is asked for, and what a payload, block, cache entry or filed page holds. An edge asks for the union of its readers'.

| Question | Answer |
|---|---|
| Can a consumer get a frame without its proof? | It takes only a block whose selection includes its own. A store marks each commit that it has cut, and a block's selection comes from those marks. A mark on a commit whose proof was asked for fails the read |
| What if the demand grows? | The feed is asked anew. Until then the newcomer reads the stores as any replay does |
| What is checked against the order record? | As for shards, the store sums the bytes that it cuts from. An event keeps its place and its shard key, and an erased one is not touched. Redactions go by the account and rev, which stay |
| A lone node, or three? | A node's own store cuts nothing. A block that has all its proofs anyway keeps them, so these do the same work as before |
| Tails? | They carry the selection too. One whose selection no longer fits is ended |
| Segments and followers? | They have all proofs or none, as before |
| Mixed versions? | Below version 9 an edge asks no store to cut, and asks a parent for all proofs or none |

## What each change gains

| Program | Worst p99 of the worst class | KB a commit on six nodes: to edges, forms, all |
|---|---|---|
| 04992419 | 65 s, and never recovers | Collapsed. With wide links 25.5, 5.8, 93.6 |
| Selections alone | 33 s | 17.8, 3.3, 86.8 |
| And spares without proofs, and races only when stuck | 2.9 s | 7.8, 5.0, 72.3 |
| And [yielding](what-the-feed-leaves.md) and [shares](shares.md), which came meanwhile | 1.9 s | 8.4, 5.1, 71.9 |
| And no borrowed forms in a zone with a full node | 1.5 s | 8.4, 2.0, 68.6 |
| And none borrowed in any zone, and the dictionary | 1.7 s | 7.0, 0, 65.2 |

That is 10.9 KB for each survivor. Hosts, consumers and the two remote copies take 6.4 of them, upkeep 2.7, and edges 1.2. The worst 10 s are now those of the election.

**Selections alone failed.** The two starved nodes were demoted and lost their consumers. They came back as [spares](what-a-spare-holds.md) with the whole feed, on the thinnest links. After the return, races were 11 KB a commit.

**Races.** A lagging root used to race a sibling after 100 ms, unless it had half of the shards or less. The sibling must then fetch that root's proofs too, just when links are full. The prototype never raced, which loses an edge that reaches no store. Now an edge that assembles a part races only after 400 ms with no progress at all. A slow or cut link to one store needs no race, since the read turns to another.

**Borrowed forms** trade 0.8 KB of each edge's link for about 21 µs of its cores, [by an earlier measure](cold-edges.md#staging-it). At 20,000 commits/s those are similar parts of a machine, so neither wins for good. An edge makes its own records' forms while any node has a smaller share, unless its work waits for cores a quarter of the time. A node with a smaller share lends last. Doing so only in that node's zone left 2 KB.
At first that took in deflated frames too, and ended only with a line for nine tenths of the time. One run of `target`, whose nodes have two cores, then had 18.8 s against 4.9 s for 04992419, on a contended machine and with 20 cuts of shares. Whether this rule was the cause is not known. Making forms whenever consumers are late, as in a drain, showed no gain: the rig's shares had fallen by then.

## The cut

On the 148 commits of the public sample, which have 5,530 bytes and are stored in 4,152:

| A commit without its proof | Bytes | µs to cut |
|---|---:|---:|
| As it is | 953 | |
| MinLZ, as stored events are | 750 | 3.8 |
| **S2 with a dictionary of the protocol's fixed text** | **517** | 7.1 |
| zstd over a record of 2 commits, or of 20 | 566, 403 | Not timed apart |

A record compressed as a whole cannot be spliced for each edge, and is small at an ordinary rate. MinLZ has no dictionaries, so this uses its predecessor.

A store cuts a recent record once, and splices each edge's proofs into that for 0.5 µs a commit. With nine nodes at 20,000 commits/s a store has a third of the feed, so by arithmetic it spends 0.05 cores. Ingest could cut instead, but would send the stores an eighth more, also where nobody reads it.

## A consumer of the whole feed on every edge

That edge saves nothing. With `--whole 9 --link 36`, which fills the links in the loss, the worst class had 37.5 s with 04992419, and 15.6 s with the third row above.
With the last row and `--link 30` it had 2.4 s, and the oldest event in no segment was 42 s old at the end.
Such a root still races after 100 ms, and its sibling sends what the root has on its own disk too. That was left, since races took under 0.1 KB a commit in that run.

On a lone node at 3,000 commits/s, with one consumer of frames and three of records, assembling took 1.07% of a profile before, and 1.08% after.

## What is left

- A consumer of frames that names accounts makes its edge take every proof of its shard.
- A replay from extents reads the whole demand of its edge, so that others can share the block.
- Over 16 distinct shards of frames on one edge count as the whole feed.
