# Narrow replays share their reads

## The problem

3,000 narrow replays that began together from a bucket took about 50 s. Each read its own pages, 64 replays at a time, and an edge of 4 cores is paced to 4,000 requests a second when it is busy. Between them they want most pages of every segment.

**Roofline.** The records of 400,000 events are 145 MB, or 600 requests of 256 KB. What is left is each replay's own work: a handshake, searching the index, and decoding, rendering and sending its messages.

## The design

A round posts all the spans that it wants as *errands* in one line (`narrow/errands.go`). When the pace allows a request, the rounds take turns at naming it, and it also runs every errand that lies near, whoever posted it.
A lone replay reads as before. The longer the line, the more a crowd shares. Rounds are admitted by their size, so 192 small ones are under way where 64 were, or 8 for the stores. This replaces each replay's own joining of reads.

| Option | Why it lost |
|---|---|
| A cache of large chunks | It would hold only minutes of the log, and would have to hear of erasures. Not built |
| All replays step through the log together | One whose events lie hours apart would need a round for each. Not built |
| A goroutine for each read, joined while under way | Only equal spans would share, and a deep line would take a stack for each |

A request that serves several rounds does not end when one hangs up. A waiting replay also lets go of its last round's blocks, which 3,000 had kept outside any bound.
A search of the index now passes over other keys' postings without decoding them. It had 9.5% of the edge in one profile, and 3.6% in a later one over a longer stretch.

**A wrong turn.** The line first kept a request's least room while it asked for the rest. Behind another waiter for that room it never got it, which often hung the test with the smallest memory.

## Runs

`scenarios/crowds/replays-together.yaml`, three runs each in turn, on 14 cores of a quiet machine of 32 (AMD EPYC). TLS to consumers, frames of 5.6 KB, and the simulator's bucket, which is in memory and has no round trip. The new program is 79d1045a. Every run was clean.

| Seconds until it is live | ee316e5b | New |
|---|---|---|
| The slowest | 57.9, 47.7, 47.7 | **22.2, 20.5, 21.4** |
| The median of 100 accounts | 50.5, 41.1, 41.2 | 17.9, 16.6, 17.1 |
| Of a rare collection | 54.0, 44.5, 44.5 | 19.3, 17.9, 18.6 |
| Of 10 subjects | 22.9, 6.7, 16.5 | 8.1, 8.3, 10.0 |
| The live consumers' worst 5 s meanwhile, ms | 86, 84, 73 | 54, 53, 58 |

The host withheld 29 core-seconds from the first old run, and under 3 from the others. The load ended 20 s after the replays began, so the old program had most of its time without it.
The simulator used to count a consumer as behind until its next event came, however late. It now counts one as live once it is owed nothing old, for both programs.

**The goal of 20 s is missed by a tenth.** Replays may use three of the four cores. In a profile of a smaller crowd, reading the bucket had 6% of the edge, the replays' own decoding and rendering 14%, scanning the last minute 13%, and writing to those who were live already 25%.
Equal filters still decode and render the same copies, 750 times here. Sharing those rounds is the next step.
