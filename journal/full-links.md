# The loss of a zone on full links

The rig in `experiments/collapse` repeats on one machine the collapse that nine machines showed.

## Where the time goes, before

Main at 2ef2f0b6, which is 04992419 with the round's fixes of bugs. One run of each, side by side on 12 cores each, of a machine that ran little else and lacked no CPU time. Frames are 5.6 KB, and the generator's p99 lag was 3 ms.

The limit is the control, whose links are twice as wide: it shows what the election and the consumers' return cost when no byte waits.

| Phase | Control: p99 | Full links: p50; p99 | Links that are full | Nodes' cores busy |
|---|---|---|---|---|
| Nine nodes, 0 to 15 s | 0.9 s | 0.1 to 0.2 s; 3.5 s | The leader's, and both starved nodes' until they are demoted | 40 to 44% |
| A zone is away, 15 to 55 s | 0.4 s | 1.9 to 6.0 s; 68 s | Four to six of six | 22 to 27% |
| It is back, 55 to 85 s | 1.2 s | 11 to 16 s; until the caps end | All nine | 27 to 33% |

So the nodes wait for their links, and compute less as they fall behind. The last events are those of hosts that the load window holds behind a starved edge, whose feed ends 13 to 16 s late. The oldest event in no segment was 76 s old at the end, against 20 s.

KB for each commit, summed over both ends of all links:

| Purpose | Control: nine | Six | Return | Full links: nine | Six | Return |
|---|---|---|---|---|---|---|
| From hosts | 5.6 | 5.6 | 5.9 | 5.8 | 5.0 | 4.7 |
| To consumers | 15.8 | 15.7 | 16.1 | 16.2 | 12.8 | **7.1** |
| To stores | 17.1 | 17.0 | 17.1 | 17.5 | 16.1 | 15.2 |
| To edges | **51.3** | **25.5** | **45.1** | 50.8 | 19.2 | 24.9 |
| Repeats, races, late answers | 0 | 0 | 2.2 | 3.5 | 11.9 | **32.5** |
| Compressed forms | 7.8 | 5.9 | 7.2 | 5.1 | 0.8 | 0 |
| Segments | 0 | 8.6 | 17.2 | 0 | 9.6 | 3.8 |
| Copies | 0 | 6.9 | **33.9** | 0 | 4.6 | **23.1** |
| History | 0 | 0 | 0 | 0 | 0.2 | 13.3 |
| Snapshots | 0 | 3.1 | 0.2 | 0 | 0.1 | 0.5 |
| Raft, claims, other calls | 7.7 | 2.1 | 11.0 | 9.0 | 3.3 | 9.2 |
| On the wire | 108.4 | 92.4 | 159.8 | 111.6 | 86.5 | 135.6 |
| The capped links allow | 149 | 95 | 149 | 149 | 95 | 149 |

The columns are seconds 3 to 14, 30 to 50 and 57 to 65. Each of six survivors needs 15.4 KB, and a starved one has 11.7. The roofline is 8.1: hosts, consumers, two remote copies, Raft, and what the edges' consumers need.
