# The crowds on separate machines

All runs are under TLS, with 30,000 hosts, 15 M accounts, 6,000 commits/s and a mean frame of 5,590 bytes, unless a line says otherwise.
The machines are VMs on AMD EPYC (family 26, with AVX-512 IFMA), with 4 GiB for each core, 20,000 open files and about 2 ms between them.
Their traffic goes through a tunnel that runs on their own cores, and their host counts its work for them against the same cores.
So a relay process that uses 1.8 cores of 4 shows as 70% busy inside the VM, and as over 95% outside, where the VM is then stopped for 20 ms at a time.

## What the first runs showed

Worst-10-s p99 of runs of 60 to 100 s. Changes in one row were not measured apart, and the machines' own noise is about a third.

| Step | Mixed crowd | CPU a commit | Records crowd | CPU a commit |
|---|---|---|---|---|
| As built | 17 s | 2,400 µs | The feed stopped | |
| Quiet hosts spread by number | 966 ms | 2,190 µs | 14 s, and nodes declared down | 1,190 µs |
| All accounts cached; a longer pause for records; batches 20 ms apart | 253 ms | 1,980 µs | Nodes declared down after 57 s | |
| A newer compressor | 248 ms, at a p50 of 59 ms | 1,800 µs | Nodes declared down after 45 s | |
| Handshakes take turns; compactions are paced; a fourth edge reads the stores | See the end | | 336 and 315 ms | 910 µs |

- **Hosts were placed by their events alone.** A few large hosts filled two nodes, so the third got 18,000 connections, with sockets for 14,767. The hosts beyond those showed no load, which drew the largest hosts there too.
  Busy hosts now even out the load, and quiet ones the number. That also bounds what a failover must dial.
- **A third of the accounts did not fit the cache** on 16 GiB. Reading them took 0.3 to 0.5 cores on every voter, on the path of each commit.
- **A write costs far more than its bytes** when it holds 7 ms of records. Four times the pause took an edge with 100 consumers to about 4,000 writes a second.
- **One late node brought down the others.** It was declared down, and its 10,000 hosts were dialled at once, at about 1 ms of CPU each. Heartbeats waited behind those goroutines, and the nodes declared each other down in turn for 15 s.
  Handshakes now take turns on all cores but one, and those that have begun go first. In later runs a full node was still declared down or demoted now and then, but the others stayed up, except twice after a third node had been lost.
- **Compactions** wrote 700 MB in 6 s on each voter, and the leader's coincided with the worst seconds. They are now spread out while level 0 is shallow.
- **A fourth edge as the only child** cost its parent 0.3 cores of packing, and its consumers lagged by a p99 of 82 to 135 ms, against 27 to 72 on the roots.

The guess that the simulator's witness stalled while its slices grew was not tested, but they are reserved now. In the mixed and records crowds, the simulator's machines were 10 to 50% busy, and the generator's lag had a p99 under 3 ms.

## Compression

It is over half of an edge's own time in the mixed crowd, about 0.7 cores. Most of that builds Huffman tables, which the library does anew for each message.

| Option | For each frame | Outcome |
|---|---|---|
| Level 2 | 3,690 bytes, 65 µs | As before |
| Level 1 | 3,725 bytes, 67 µs | No cheaper |
| Huffman codes alone | 5,245 bytes, 62 µs | No cheaper |
| The library's next release | 3,688 bytes, 47 µs | Chosen |
| An encoder of our own with fixed codes | Not built | It would be a compressor to maintain |
| Deflated blocks in the tree | Not built | It saves nothing with four edges, which all read the stores. It is the next thing to try for the whole-feed crowd |

## Layout

Four machines of 8 cores with every role were tried for the mixed crowd, since they pool their spare time. Their cores were half idle, but their tunnels were full: on two of them, consumers of the plain whole feed fell 20 s behind.
So a machine seems to send about 400 MB/s here, whatever its cores; that was not measured apart. The mixed crowd takes 1.23 GB/s, so four edges of their own carry about 8,000 to 9,000 commits/s. A drain at 30,000 would need 6.2 GB/s.

## After an outage

Three edges were demoted as the relay went down, and so came back 5 s after the fourth, and all 300 consumers landed on that one. It shed none for 46 s, because a consumer counted as falling behind only if it had once been at the head or had waited on its socket.
By then they had left the ring, each at a place of its own, and shared no rendering; the relay gave them 6,000/s and never caught up. Now a consumer whose lag grows counts too, and in the next run the edge shed after 9 s.

| Mechanism | Evidence | Verdict |
|---|---|---|
| Shedding | In both outages most consumers landed on one edge. With all 300 it gave each about 1,000 events/s, and nothing else moves them | It stays |
| The 503 that spreads them | After one shedding the edges had 120, 75, 75 and 30. Two at exactly their share are probably its work, but no run was made without it | It stays |
| The choice of congestion control | Not measured again here. Far consumers need BBR (`renderings.md`), and near ones CUBIC (`full-load.md`) | It stays, on that older evidence |

## Laggards

With four edges, forty laggards filled the edges' cores. Each decodes, renders and compresses a stretch of its own, and the history budget's floor owes each twice the live rate.
The first consumer's median went from 37 to 249 ms, the laggards barely gained, and the run was stopped after four minutes of that.
Deflate was about a third of what they added, so a replay now goes uncompressed while the budget is at its floor and its link takes it promptly. The next run also had eight edges, so that change was not measured apart.

## The final figures

The relay was faaa76e unless another commit is named. Each crowd's run has about two steady minutes, and then loses a node, whose process is frozen and killed 20 s later. Latencies are the worst-10-s p99 of all hosts and of small ones.
Up to 250 VMs were busy at once, and may have shared hosts. Runs start from a copy of one import, which took 245 to 269 s. No run with a verdict broke any promise but that of latency.

| Crowd and machines | p50 | Steady, against 100 ms | Node lost | Through that, against 2 s | CPU a commit |
|---|---|---|---|---|---|
| Mixed: 8 of 4 cores | 62 ms | 275 and 238 ms | The leader | 1.38 and 1.47 s | 1,740 µs |
| | 59 ms | 267 and 246 ms | An edge | 0.68 and 0.57 s | 1,770 µs |
| | 55 ms | 253 and 238 ms | Ingest and store | 1.73 and 0.88 s | 1,840 µs |
| The same at e92dd9d | 52 ms | 210 ms for all hosts | The leader's machine, destroyed | 0.45 and 0.95 s | 1,750 µs |
| Records: 3 of 4 cores | 128 ms | 566 and 502 ms | A follower | 4.4 and 4.2 s | 910 µs |
| | 163 ms | 1,587 and 4,710 ms; a node was declared down with no fault | The leader | 3.8 and 24 s | 990 µs |
| | 109 ms | 707 and 640 ms | A follower | 4.8 and 5.7 s | 940 µs |
| Whole feed: 4 of 4 cores and 20 of 3 | | Fell 37 s behind in 132 s, and was stopped | | | |
| Whole feed: 24 of 4 cores, which is over the 80 | 221 ms | 65 and 65 s | The leader | 44 s, falling | 4,500 µs |

One more run of the records crowd was ended during its final replay by a mistake in the schedule; its first consumer was up to 5.7 s late after the loss of the leader.
One more of the whole feed on 96 cores is void, because two leaders were frozen by mistake. Until then its first consumer had a median of about 60 ms, and its edges were 25 to 55% busy.
On 80 cores most edges were full from the start, with a tenth of their time taken by their host, and demoting those below them added to the others' load. The two runs on 96 cores had the same machines and program. In the bad one the consumers' machines spent 37% of their time in the kernel, against 20% in the good one, and the generator's own lag had a p99 of 640 ms.
The run on 80 cores had that mark too. Whether the machines' network or the relay tips it over was not found, so the whole-feed crowd is unproven either way.

The records crowd is short of cores. In the mixed crowd the first receipt already has a worst p99 of about 200 ms, so most of the tail arises before the edges, on voters that also read, store and rewrite. With 15 machines, before the laggards came, the median 10-s p99 was 82 ms.

| Other runs | Machines | Result |
|---|---|---|
| A drain after 35 s of outage under the mixed crowd, just before faaa76e | 8 of 4 cores | 7,900 commits/s, of which 6,000 are live. 30,000 hosts connected in 4.8 s. Consumers lagged by a p50 of 50 ms and a p99 of 37 s. At that rate an hour's backlog takes 3.2 hours, which was not run |
| A consumer of deflated records 150 ms away with 0.1% loss, at 0d774cb and 4565523 | 1 of 4 cores; 1,000 hosts, 1 M accounts; packets of 60,000 bytes | It keeps up, behind the first by a p99 of 640 and 240 ms. It replays at 22,500 and 47,100 events/s |
| The same for the deflated whole feed, at 88f8c3c | | About 4,900 events/s, so it falls behind. `consumers` blames the send buffer |
| The same with `tcp_wmem` at 64 MiB | | It keeps up, after 3.9 s of lag at its start, and replays at 13,800 events/s |
| Forty laggards up to 7 minutes behind, beside 260 live consumers, at the commit that leaves replays uncompressed | 3 voters, 4 stores and 8 edges of 4 cores; 3 M accounts; 2.5 M events, about twice the 3.5 GB of memory left to each store | All catch up, those of records within 98 s and the last of the whole feed in 337 s. The median 10-s p99 rises from 82 to 282 ms in the first minute, and the worst from 138 to 1,184 ms. The edges were full, and the stores under half busy |

The drain under the whole-feed crowd was not run.
