# Rewriting the log into segments

## The problem

The window was kept as ingest wrote it: 5.3 KB an event on three stores, refused bytes included, scattered over every writer's extents. Nothing could be taken out, and a scrub at a fixed 16 MB/s took longer than the window. `segment-format.md` has the file; this is about what surrounds it.

## Choices

**A segment is an extent.** The file is cut into records of 16 KiB, so any range of it can be read by offset. Copies, repair, scrub, draining and deletion then needed no new code. The first store writes it locally, and the others fetch it as a repair. Writing through the replicating extent writer was the other option, but that writer changes extents when a store is slow, and a segment would have become a list of runs.

**Drafts are replicated state, and the rest of the leader's knowledge is not.** The swap happens inside the state machine, when the copies are reported, so a change of leader needs no recovery code. Which segments a redaction has searched is only in the leader's memory: a new leader searches again, which costs reading 4 bytes an event, and saves a command for every segment.

**One reader.** The rewriter reads the log through the edge's assembler. So a segment holds what a replay gave, with a filled-in `since`, the times and the redactions, and erasing is just rewriting a segment again.

**Segments go to the stores first, even with a bucket.** Uploading straight from memory would save the disk writes of three copies, about 55% more than the extents', but would need a second path for an outage.

**A redaction invalidates, and patches nothing.** Each block says how many redactions it shows. An edge treats an older block as it treats one of the wrong shards, and reads history instead. Rings, child edges and renderings needed no code of their own.

**Times.** A fixed spacing of 200 µs would run ahead of the clock above 5,000 events/s, so a batch carries its op counts, and an order record the widths. Events of the first release have no wall-clock time. They are spread evenly over the time before the upgrade, by a function of the seq alone, which needs no migration. It can be hours out at the far end of a window whose rate varied, and gives dates in 1970 to events from before a restore.

**Reading ahead is earned.** A reader's window starts at nothing and doubles whenever it has to wait, and work is cancelled when its last reader leaves. So a client that connects and hangs up costs one piece.

## What was wrong at first

- Rewriting is in order, so one unreadable event stopped it for the whole window. With stores sized for a bucket, that would have filled them and stopped the feed. Giving the events up automatically could destroy what a returning store still has, so it takes a command.
- An upload that was under way during a redaction could land after the sweep that was to prove the bucket clean. The erasure now waits until every store has asked for its next task.
- Each new reader planned 128 pieces. With 64 clients hanging up in a loop, the test of that took 13 s of CPU time instead of 0.3 s.
- The stray-copy protocol stays. A cluster at version 1 needs it, and a restored state does not know the drops that came after it.

