# 300,000 known hosts

## The problem

An offline host took 23 KB on its node: a goroutine, a reader and a repairer. Walks over all hosts were half of the leader's profile, at 1.97 cores. With 300,000 hosts and `--memory 2GiB` the cluster collapsed with no fault. A failover sent every host to every reader again, and moved a lost node's 100,000 in one entry.

## The roofline

An offline host needs its row on each voter (430 bytes with its indexes), and on its reader a name, a cursor and the time of its next dial. Its only work is that dial, and dials are capped at 50 a second for each core, at about 0.2 ms each. So the cost should stop growing at a few thousand hosts.

## What was built

- **A sleeper** is ingest's record of a host with no connection and no event on its way. Every host begins as one, in a line sorted by the time of its dial (`system/agenda`), and gets a reader once it answers. A reader that gives up its socket becomes a sleeper again, but only when all that it has read has a receipt and nothing is set aside.
- **Repair rests** a host whose stream is down and whose probe has failed, until the next probe.
- **Dormant** is a flag in the state, set after an hour offline, or after 10 s for a host that has never answered. A connection, a request to crawl or any moderation clears it. The leader's tasks see all awake hosts and one page of 4,096 dormant ones. A new session gets its awake hosts at once, and the rest in pages.
- New hosts are refused beyond one for each 4 KB of the leader's `--memory`.

| Option | Why it lost |
|---|---|
| Make the reader for each dial | The status would be copied both ways at every failure, and dials that hang would hold whole readers |
| Dormancy in the leader's memory only | Each new leader and reader would learn it again, during a failover |
| Dormant after a minute | After an outage of the relay's own link, every quiet host would then be in the slow line at its next reader |
| An index for each of the leader's tasks | Six indexes to keep true. With pages, the tasks stayed as they were |

## Measured

Three nodes with `--memory 2GiB` and 4 threads each, on a busy machine, with no events. Every host refuses connections. One run for each size, side by side, 50 s after the import. The old figures are from the earlier check, with 8 GiB and 300 commits/s.

| Offline hosts | 0 | 30,000 | 100,000 | 300,000 | Before, 300,000 |
|---|---:|---:|---:|---:|---:|
| Leader's cores | 0.15 | 0.24 | 0.26 | 0.26 | 1.97 |
| Live heap and stacks: leader; follower, MB | 10; 9 | 53; 36 | 144; 87 | 444; 276 | |
| Leader's peak RSS, MB | 64 | 177 | 406 | 962 | 2,848 |
| The leader is killed: until a status names the next, s | 0.24 | 0.23 | 0.26 | 0.30 | |
| Both survivors' CPU-s in the next 2 s | 0.67 | 1.11 | 1.16 | 1.21 | |
| Status, ms | 1 | 9 | 11 | 33 | |

A host takes 0.9 KB on a follower and **1.45 KB on the leader**, which also keeps its report and its retrials. The hosts add **0.11 cores**, the leader's own dials included. Another pair of runs, on three cores shared with compilers, gave 0.08 cores, and 0.84 s against 0.28 s for the new leader.

The first version searched for the next awake row from every row of a page. A status took 437 ms, and only the profile showed it.

## A model-run review

| Find | Fix | Test, which failed before |
|---|---|---|
| A host with no stream and no account was kept out of repair. An account that moved there before its first commit changed nothing that the node hears of, so the host was never swept. The code before sleepers passed | A host's first account counts as a change | `TestAHostWithoutAStreamIsSweptThoughItsFirstAccountComesLate`, on whole nodes |
| Hosts that fail are tried on another reader, 20 a second, by id. Dormant ones took all 20, so a live host that only its reader could not reach stayed unread. 270,000 of them fill almost four hours, by arithmetic | Dormant hosts have their own 20 | `TestDormantHostsKeepNoOtherFromBeingTriedOnAnotherReader`, of the mover alone |

The pages of assignments, a sleeper's cursor and first sweeps by pages were read, with no find.

## Smaller, and with live events

A heap profile had 350 bytes of each host in the leader's copy of its report, 350 in its row and 150 in its retrial. Each now keeps what most offline hosts lack behind a pointer. The sums of a status are kept up to date, by the rows that change.

Three nodes with `--memory 2GiB` and 4 threads each, 300 working hosts and 200 commits/s. One run for each size, side by side, on a nearly quiet machine. Each verdict was clean.

| Offline hosts | 0 | 30,000 | 100,000 | 300,000 |
|---|---:|---:|---:|---:|
| Leader's cores, a minute after the import | 0.31 | 0.35 | 0.35 | 0.38 |
| Its live heap by a profile, and its RSS, MiB | 24; 116 | 57; 198 | 103; 354 | 303; 760 |
| The leader is killed: the worst-10-s p99, ms | 242 | 234 | 237 | 242 |
| Status, ms | 2 | 3 | 3 | 3 |

So a host takes 0.98 KB of the leader's heap, and with the collector's room 2.3 KB. All of them add 0.07 cores, and nothing to a failover.
For the 50 s until 300,000 new hosts were dormant, the leader's tasks walked them all, and the p99 reached 156 ms against 30.

## What it costs, and what is left

- A lost node's dormant hosts move at about 1,400 a second, and join the end of the next reader's line. They used to be dialled at once.
- A host that has had a reader in this process keeps about 750 bytes more, and one with accounts 300 more in repair. Both are arithmetic.
- `hosts list` with a filter, and the search for hosts that are not yet listed, walk every row.
- Dials that time out were not timed.
- The limit goes by the leader's memory, and a start with less keeps the hosts that are known.
