# Making the simulator no kinder than the network

The simulator's records were random letters, its 64 starting trees were shared by every account, and nothing spoke TLS. Work on compression would have been tuned to the wrong data.

## Frames

The measure is `TestFramesHaveTheSizesOfThePublicNetwork`, which runs the same code over the sample's commits and over simulated ones. These are its bytes for 1,350 simulated commits:

| Form | Sample: plain, deflated alone, with context, zstd by 150 | Simulated |
|---|---|---|
| Whole | 5,531, 3,915, 3,620, 3,505 | 5,591, 3,980, 3,646, 3,381 |
| Without tree nodes | 962, 685, 438, 384 | 976, 698, 431, 374 |
| JSON | 564, 360, 200, 162 | 578, 366, 204, 164 |

Records were right at the first try, from the sample's shapes alone. Proofs were not. The guess was a typical repository of 6,000 records, which gave frames of 4,645 bytes with 7.2 nodes against the sample's 8.4.
It takes 36,000: the accounts that write are the large ones.

Sibling hashes cannot be compressed in real frames, but accounts that share a starting tree repeat them. The options:

| Option | Why not |
|---|---|
| Thousands of whole trees | 4,096 trees of 36,000 records would take over 10 GB |
| Mix the account's number into each sibling hash | The tree would not exist, so `getRepo` could not serve it |
| Thin trees (chosen) | Only the keys on the way to each collection's end are kept, with one neighbour each. They are real trees with the same proofs |

A thin repository exports far too quickly, so accounts that misbehave keep whole ones. The trees draw their keys from one pool, since finding each key's height anew would take 150 million hashes.
`make bench` keeps its padded records and whole trees, so that its figures stay comparable.

## TLS

A relay gives `NAME:PORT` one spelling whatever its scheme, and stores it. Keeping the scheme in the name would have changed stored data and made one host two. Trying TLS first and falling back would hide a mistake.
So it is one switch, `--private-hosts-tls`. The authority's keys are fixed, which spares copying files between machines.

## Consumers

Parsing JSON and inflating for each of 300 consumers would cost more than the relay. One witness parses everything, and the others hash their messages. Equal compressed bytes after an equal history are inflated once for each process.
The price is that the simulator says nothing about a real consumer's cost.

A redaction changes what a replay holds, at a moment that differs between consumers. So takedowns are kept out of the digests and judged one by one.

## The benchmark

With no relay, on 4 cores of a shared machine, 16 hosts sent witnesses 465,000 commits/s under TLS, and one connection carried 207,000 (`BenchmarkWithoutARelay`, single runs). So two consumers share the benchmark's feed.

The first trial timed the import of the directory as part of the drain, and gave 376 µs a commit where the next gave 142: a launched relay was healthy before its import began.
The coordinator now waits until the directory has handed out every identity and the relay is at rest.

That import took 57 s for 3 M identities on 2 cores, limited by the relay, and had taken 195 s for 15 M on a cluster. It is kept between runs, and only the load's seed changes.
