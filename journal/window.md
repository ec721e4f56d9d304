# Rewriting the log into segments

## The problem

The window was kept as ingest wrote it: 5.3 KB an event on three stores, refused bytes included, scattered over every writer's extents. Nothing could be taken out, and a scrub at a fixed 16 MB/s took longer than the window. `segment-format.md` has the file; this is about what surrounds it.

## Choices

**A segment is an extent.** The file is cut into records of 16 KiB, so any range of it can be read by offset. Copies, repair, scrub, draining and deletion then needed no new code. The first store writes it locally, and the others fetch it as a repair. Writing through the replicating extent writer was the other option, but that writer changes extents when a store is slow, and a segment would have become a list of runs.

**Drafts are replicated state, and the rest of the leader's knowledge is not.** The swap happens inside the state machine, when the copies are reported, so a change of leader needs no recovery code. Which segments a redaction has searched is only in the leader's memory: a new leader searches again, which costs reading 4 bytes an event, and saves a command for every segment.

**One reader.** The rewriter reads the log through the edge's assembler. So a segment holds what a replay gave, with a filled-in `since`, the times and the redactions, and erasing is just rewriting a segment again.

**Segments go to the stores first, even with a bucket.** Uploading straight from memory would save the disk writes of three copies, about 55% more than the extents', but would need a second path for an outage.

**A redaction invalidates, and patches nothing.** Each block says how many redactions it shows. An edge treats an older block as it treats one of the wrong shards, and reads history instead. Rings, child edges and renderings needed no code of their own.

**Times.** A fixed spacing of 200 µs would run ahead of the clock above 5,000 events/s, so a batch carries its op counts, and an order record the widths. Events of the first release have no wall-clock time. They are spread evenly over the time before the upgrade, by a function of the seq alone, which needs no migration. It can be hours out at the far end of a window whose rate varied. The leader looks for jumps in the order when it upgrades, and they take no time; without that, events from before a restore were dated 1970. Inside a chunk it finds only the middle of a jump, so events between two restores within one chunk share a time.

**Reading ahead is earned.** A reader's window starts at nothing and doubles whenever it has to wait, and work is cancelled when its last reader leaves. So a client that connects and hangs up costs one piece.

## What was wrong at first

- Rewriting is in order, so one unreadable event stopped it for the whole window. With stores sized for a bucket, that would have filled them and stopped the feed. Giving the events up automatically could destroy what a returning store still has, so it takes a command.
- An upload that was under way during a redaction could land after the sweep that was to prove the bucket clean. The erasure now waits until every store has asked for its next task.
- Each new reader planned 128 pieces. With 64 clients hanging up in a loop, the test of that took 13 s of CPU time instead of 0.3 s.
- The stray-copy protocol stays. A cluster at version 1 needs it, and a restored state does not know the drops that came after it.

## Figures

All are from one shared machine with a load average of 14 to 52, on four of its cores, which also ran the simulator, the client and the bucket. The build is within a few commits of e74f466, and the simulator's frames averaged 5,519 bytes.

| What | Result |
|---|---|
| 390,798 events at 6,000/s on a lone node | 925 MB of segments, 2,367 bytes an event. The real sample takes 2,903 |
| All that the node wrote to its disk in that run | 3.36 GB, of which 2.16 GB were frames. So rewriting adds about 40% |
| Live p99 in 5 s windows of that run | 12 to 41 ms before rewriting began, with one of 180 ms; 10 to 21 ms during it |
| One replay of 380,000 events from the disk, after a restart and with the files out of the page cache, three runs | Whole frames: 153, 144 and 144 k/s. Records: 345, 276 and 317 k/s. First event within 12 ms |
| The same from an in-memory S3 server that adds 30 ms to each request | Whole frames: 163, 149 and 134 k/s. Records: 354, 268 and 265 k/s. First event within 70 ms |
| A drain of 200,000 commits, alternately without rewriting and with `--rewrite-after 1s` | 35.5, 36.9 and 38.9 k/s against 40.0, 32.9 and 36.1 k/s |
| p99 at 6,000/s after that drain, while its backlog is or is not being rewritten | 20, 20 and 19 ms against 26, 22 and 16 ms |
| CPU time of rewriting, on five nodes, less their idle rate | About 30 µs an event |
| Repair of one of those five stores, 173 MB | Under 0.9 s after `--repair-after`, to all three stores that lacked any of it |
| Erasing an account that was in 14 of 17 archived segments, on one store | 53 s |

The whole feed misses 200,000 events/s here. A third of its 18 µs an event is system calls, a quarter is copying, and a sixth is SHA-256.

`go test ./internal/role/sequencer/upkeep -run - -bench Window -benchtime 1x` gives the leader's side, with 15,000 events to a segment:

| Events | Start | Heap | Find a segment | Trim one | Plan a redaction's whole search |
|---|---|---|---|---|---|
| 15 million, on stores | 7 ms | 0.9 MB | 0.13 µs | 21 µs | 0.3 ms |
| 1.5 billion, on stores | 363 ms | 72 MB | 0.42 µs | 18 µs | 62 ms |
| 1.5 billion, archived | 203 ms | 15 MB | 0.55 µs | 12 µs | 44 ms |

So start-up, memory and the search are not flat. They grow with the number of segments, and are small at a full window. The search itself reads 4 bytes an event, or 6 GB, which was not run at that size.

## Going back to an older state

Rewriting deletes an extent within a minute, where the first release kept it for days. So a restored state named files that were gone, and deleted the segments that had replaced them as strays.

| Option | Verdict |
|---|---|
| Keep extents for longer | Gives back the room that segments save, and only moves the limit |
| Adopt the unknown segments into the state | The last one holds lost events, so it must be written again anyway. One from a sibling history may lack this state's redactions |
| List the ids that each jump skips, and salvage only those | More replicated state, and it misses the drafts that the older state had begun |
| Read from any whole segment file that is newer than what the state has for its seqs, until they are written again (chosen) | No new state, and nothing has to know that a restore happened |

No seq is used twice, so any file of the cluster has the right event for a seq. A file is described as runs of consecutive seqs, and a run is cut at the state's jumps.
The orphan is preferred to the older form even if that can be read, since it may have been written for a redaction. All known redactions are applied to it again.
The price is one read of an index and a block for each deleted segment, and that an abandoned replacement can cause a segment to be written once more.

The same deletions could take a parked commit's bytes, and releasing it would then have stopped the feed. After a jump, a store must show such an extent again first.

Two faults of the jump came to light here. Two jumps with no event between them were merged, which put the head that nodes had seen inside a jump, and those nodes stopped.
And a pulse could carry a new term with the bounds from before that leader's jump.

## The memory of rewriting

In `refetch` the node grew from 932 to 1,353 MB once rewriting began. A segment's parts and their joined copy were both live, and the collector lets the heap reach two and a half times what is live.
Smaller segments would have multiplied the leader's rows, so the file is now built in memory that the collector does not count. That left 259 to 296 MB of growth.
The rest was garbage: buffers of one to four megabytes found no room between the live path's small ones. With reads of 256 KiB, eight at a time, the node stays between 990 and 1,110 MB, with one second at 1,162.
The 1,848 MB that was first reported matches the final replay's caches. The judge's last sample could fall inside that replay, and it now ends a second earlier.

## Skipping

Every block of 380 events holds every shard, so shards can skip nothing. A filter of a few accounts can, by the segment's keys. A block that is read alone is not read ahead,
so a segment is skipped through only if at most a quarter of its blocks match, or one in 32 in a bucket. That last share is reasoned from 30 ms a request, and was not measured.

| Replay of 400,000 events from a cold cache, once each | Before | With skipping |
|---|---|---|
| Records of 2 accounts | 0.50 s | 0.02 s |
| Records of 11 accounts | 0.44 s | 0.10 s |
| Records of 101 accounts | 0.48 s | 0.54 s |
| Whole frames of 2 accounts | 1.83 s | 0.03 s |

The accounts were drawn evenly from the 119,000 that wrote. A redaction's search is the same read, so at the first row's rate it would take about 75 s of one core for 1.5 billion events on stores.

## More figures

These are from about 66b1ee4, on four cores of the same machine, at a load average of 30 to 55.

| What | Result |
|---|---|
| A lone node at 6,000/s for 130 s, with an in-memory bucket and `--memory 1GiB` | Its store levels off after 50 s at 1.4 to 1.7 GB. It takes about 620 MB of memory, and 821 MB during replays |
| The scrub's reads, without its limiter, three passes over 590 MB | 708, 691 and 606 MB/s. A pass of 12 hours over 8 TB needs 185 |
| `scenarios/replay.yaml` | 163 k/s of whole frames, and 497 k/s of records |
| The whole feed to a client that discards it, on 1, 2 and 4 cores | 40, 93 and 161 to 173 k/s |

On four cores that replay keeps 3.8 busy, at 20 µs an event. Two thirds are decoding, which runs on every core, and a quarter is SHA-256. The disk's reads take an eighth, and have two turns.
So 200,000 events/s should need five cores.

Archived objects are not scrubbed. Each is read back once, and every read checks its checksums. A scrub would read 4.5 TB a day from the bucket, and would have no other copy to repair from.

The store's pacer, the history budget and the backlog credit stay apart. They share a multiplication and a clamp, and differ in their signals, their floors and when they may grow.
