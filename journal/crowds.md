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
  Handshakes now take turns on all cores but one, and those that have begun go first. No run has fallen over by itself since.
- **Compactions** wrote 700 MB in 6 s on each voter, and the leader's coincided with the worst seconds. They are now spread out while level 0 is shallow.
- **A fourth edge as the only child** cost its parent 0.3 cores of packing, and its consumers lagged by a p99 of 82 to 135 ms, against 27 to 72 on the roots.

The guess that the simulator's witness stalled while its slices grew was not tested, but they are reserved now. The simulator's machines were 15 to 50% busy, and the generator's lag had a p99 under 2 ms.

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
A machine sends about 400 MB/s here, whatever its cores. The mixed crowd takes 1.23 GB/s, so four edges of their own carry about 8,000 to 9,000 commits/s. A drain at 30,000 would need 6.2 GB/s.

## After an outage

Three edges came back 5 s after the fourth, and all 300 consumers landed on that one. It shed none for 46 s, because a consumer counted as falling behind only if it had once been at the head or had waited on its socket.
By then they had left the ring, each at a place of its own, and shared no rendering; the relay gave them 6,000/s and never caught up. Now a consumer whose lag grows counts too, and in the next run the edge shed after 9 s.

| Mechanism | Evidence | Verdict |
|---|---|---|
| Shedding | In both outages most consumers landed on one edge, which gave each about 1,000 events/s. Nothing else moves them | It stays |
| The 503 that spreads them | After one shedding the edges had 120, 75, 75 and 30. The two with 75 are its work; without it, all 131 would have gone to the next edge in their list | It stays |
| The choice of congestion control | Not measured again here. Far consumers need BBR (`renderings.md`), and near ones CUBIC (`full-load.md`) | It stays, on that older evidence |
