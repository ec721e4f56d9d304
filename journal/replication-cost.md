# What three copies cost, and why a drain collapsed

All figures are from virtual machines with AMD EPYC processors (family 26, model 2, with AVX-512 IFMA) and 2 cores unless it says otherwise, with a mean frame of 5.5 KB,
every sync on and a clean checker. Their network runs through tunnels that use their own cores, with packets of up to 60,000 bytes. The runs are `scenarios/machines/capacity-*.yaml`.
Until the last section, each figure is one run.

## The problem
With signatures at a few microseconds, 24 machines drained 32,700 commits/s and 12 drained 16,300, in layouts where edges also read and stored. That was no shortage of cores but a collapse:

- Each node took 48 MiB of backlog on its way, which is three seconds of its work. Events waited 1.8 s for their receipts.
- Stores did not answer within 400 ms, and writers gave up on them 124 times in the first minute. Readers were declared down 14 times in it, and their hosts dialled again: 22,665 connections for 4,000 hosts.
- Edges fell out of the second that stores keep in memory. Each of eight then had every record read from disk for its own shard, which took a quarter of the stores' time.
- The backlog credit did not help. A host needs no credit to stay as far behind as it is, and the simulator makes its backlog at about 100,000 commits/s. A real cluster that is offered more than it can carry is in the same place.

## What a byte costs
Bare TCP at 80 MB/s between two such machines, in microseconds of the whole machine for each 5 KB, tunnels included. Two pairs each, without stolen time.

| Size of a write | Sender | Receiver |
|---|---|---|
| 16,400, as TLS makes them | 41, 39 | 42, 44 |
| 59,000 | 18, 17 | 31, 28 |
| 131,072 | 21, 22 | 27, 27 |

A frame passes eight ends of links: one from its host, four to reach two other stores (the third copy is the writer's own), two to reach an edge, and one to a consumer.
So links cost several times what verifying does, and a packet costs as much as 20 KB of its bytes.

## Options

| Change | Evidence | Kept |
|---|---|---|
| One system call for each of gRPC's writes, by gathering TLS records | The table above | Yes |
| A window for backlog that shrinks while the node's writes, or its own edge, wait over 120 ms more than usual | With the gathering, and edges on machines of their own: 55,600/s on 24. No node was declared down, and writers gave up on a store 13 times. The mixed 12 drained 21,700/s | Yes |
| A root edge that needs half the feed or less no longer races other roots | Each rival then fetched that shard too: three of six edges took in 150 to 170 MB/s to serve 57 | Yes |
| Each frame compressed by itself, in the stored payload | Three quarters of the size, for 5 µs and 2 µs to decode, with S2 or with MinLZ, which succeeds it and is used. It spares five ends of links and three disks, and a store still cuts shards out without decoding | Yes, in a cluster |
| S2 over 25 frames; zstd on each frame | 0.68 for 8 µs; 0.73 for 56 µs | No: the first must be decoded to be cut |
| The segments' codec | Half the size, for 32 µs and 10 to decode (on a loaded machine). Against MinLZ that spares an estimated 65 µs of links and disks for 35 more, before stores decode and encode again for each shard | No; not built |
| Batches 60 ms apart, not 20, while three quarters of a node's events are backlog | With the two above: 24 machines peaked at 95,000/s, and 12 at 45,000/s. Live events on such a node wait up to 40 ms longer | Yes |
| Writers placed by where each was last sent, and by capacity | They all asked at once, and got the same two stores. One took in 170 MB/s while others took 20. With this, and new hosts spread by number: 74,900/s on 24, and 36,800 on 12 | Yes |
| Readers with spare time take hosts that are behind from full ones | Past events say nothing of the backlog that is left: nodes stood idle for 4 to 8 s while others were full. With it: 85,200/s on 24, and 39,800 on 12 | Yes |
| Voters of 4 cores that also read and store, among 24 | 34,800/s. At the drain's start the log's syncs stalled for 500 ms, leadership moved twice, the credit began again at 2,000/s, and edges were declared down. The cause of the stall was not found | No: give a large cluster's voters no other role |
| A plain stream in place of gRPC, or no TLS between nodes | Of a reader's own time, gRPC's copies and framing are about 7%, and all encryption, the hosts' too, 7%. Its own time is under half of its machine's | No; not built |
| Writing only the two copies that must sync | It would spare two ends, but any store's stall would then stall the feed | No; not built |

## A wrong guess
With two edges and one consumer on each, an edge sometimes took in twice its share, and 12 machines drained only about 29,000/s. Hedged reads were blamed, and made more patient. It happened again.
That consumer was getting about 90 MB/s, as the other got 140. It fell out of the ring, and its edge read everything a second time as history. The change to hedging was taken back,
and the scenario now has six consumers on three machines. The credit, which should have slowed the drain for it, does not hold in these runs, as said above.

## The next limit
- **The readers' cores, and in them the links.** Readers were 80 to 100% busy at every size. Of such a machine, about 35% was the relay's own code, 13% its system calls, 34% the tunnel and the kernel's other work, and 15% time taken by the host.
  Verifying is a third of the relay's part. Links with less cost for each byte would help more than any change to the relay that was found.
- **Then the leader.** On 24 machines its 4 cores were 49 to 63% busy, which points to about 170,000/s. On 12, its 2 cores were 64 to 80% busy. Its profile is flat: applying takes 23%, system calls 13%,
  and encoding and decoding 13%. Identity queries take 2.5%, and the fence is not in it. So claims were left as they were, and there is no case yet for a second group.
- **Not the simulator.** In the runs below, the hosts' machines were at most 28% busy and the consumers' at most 45%.
- The whole drain is slower than its middle. It begins with dialling 4,000 hosts, and ends with most readers idle, probably on the largest hosts, each of which one node must read.

Two longer drains, of 65 and 80 s, were to show what rewriting costs. Both were invalid runs: the backlog outgrew the hosts' replay window, and they dropped 13% of it before it was read.
The rest drained at a steady 13,800/s on 3 machines and 25,100/s on 6. A first series at 0696263 was stopped after one pair, for the wrong guess above. Its steady rates, old and new, were 11,600 and 12,900, 17,600 and 28,500, 29,600 and 31,300, and 63,800 and 92,000.

Not done: three machines had seemed to lose a sixth between 8941c6c and 70814a4, and that was not traced. The layouts of the first section, where edges also read and store, were not run again on 12 and 24 with all the changes.

## The final figures
33520e3 against 8df9037, alternately on the same machines, both with libsecp256k1 built in. **8df9037 reads its hosts and serves its consumers under TLS. 33520e3 cannot, and ran without.**
The mean frame was 5,519 to 5,583 bytes, there were 100,000 accounts, and the checker was clean in all 24 runs. *Steady* leaves out the first and last tenth of the commits.
Rewriting into segments begins 40 s after an event, so it is hardly in these drains of 28 to 43 s.

| Machines | Roles | 33520e3, steady | 8df9037, steady | 33520e3, whole drain | 8df9037, whole drain |
|---|---|---|---|---|---|
| 3 | All on each | 11,400, 12,600, 10,900 | 15,300, 13,500, 15,400 | 10,600, 11,700, 10,300 | 14,400, 13,100, 14,500 |
| 6 | All read and store; 3 vote; 3 serve | 20,100, 21,900, 23,000 | 26,000, 26,000, 27,500 | 18,200, 19,300, 18,900 | 24,200, 23,800, 26,300 |
| 12 | 3 vote; 7 read and store; 2 serve | 29,400, 34,300, 23,600 | 52,900, 50,000, 51,100 | 25,400, 26,800, 22,300 | 46,500, 40,400, 45,900 |
| 24 | 3 vote, with 4 cores; 15 read and store; 6 serve | 55,900, 58,700, 63,200 | 94,600, 100,300, 111,000 | 45,800, 44,900, 49,400 | 70,800, 83,800, 91,500 |

By the medians, each doubling gives 1.70, 1.96 and 1.96 times the steady rate, and 1.68, 1.90 and 1.83 times the whole drain's.
The aims of 60,000/s on 12 and 120,000/s on 24 are missed, as is 1.8 times from 3 to 6.
