# The sequencer's state in parts

## The problem
One type of 4,100 lines held accounts, hosts, members and storage, so any rule could touch any table. The relay was also to get shorter, and the sequencer, the stores and what they share are 23,000 of its lines.

## Options for the split

| Option | Outcome |
|---|---|
| Move only the catalog of extents out | Nearly free, but the four jobs stay one type |
| A package for each job, each with its own totals | Not built. The totals are one stored row, which earlier releases read |
| A package for each job, over a shared ledger | Chosen. It costs 219 lines, mostly headers and constructors |

Accounts use hosts and storage, and members use storage. Storage asks one question back, whether a node serves, through a function.

Replicas of two releases must apply a log alike. So for one run of the tests and the simulations, every machine had the earlier code beside it, applying the same entries: 2,686 machines and 824,150 entries ended in the same bytes. Applying a claim in batches of 15 took 8.3 µs of CPU against 8.1, over five alternate runs on a busy machine, which ranged from 7.3 to 8.7.

## What could not be cut
The guess was 1,700 lines. A reading of all of them, with tools for dead and repeated code, found about 135.

| Candidate | Why it stays |
|---|---|
| The rules of versions 1 and 2 | Voters stop at different entries, and replay the rest with the new program. Other rules would give them other seqs |
| Sealed order records, and times for untimed events | Older windows hold them |
| Unused fields of commands | The log is decoded strictly |
| The catalog, and the index of changed hosts | Without them the leader walks every extent each second, and every host for each node |
| The store's probe beside the node's | One finds a failed disk in 30 s, and the other a slow one in 200 ms, also on a node with no store |

The first three can go once a release stops opening formats 1 and 2.
