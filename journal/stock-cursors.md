# Cursors that stock clients can keep

**The problem.** A model-run check with the stock clients found that the official TypeScript client dies once its filter has been quiet for a retention. It ignores `Progress`, resumes at its last message, and gets `CursorTooOld` though it missed nothing. The Go client ignores `Progress` too. To accept every old cursor, as Jetstream does for times, would skip events in silence.

## Proving that nothing wanted has expired

The events are gone by then, so the proof must have been recorded before.

| Option | Verdict |
|---|---|
| The last expired time of each collection and kind | Small, and it would also cover a client that was never connected. But the sequencer sees no collections, and it says nothing of DIDs, shards or sizes. The window's index could add it later |
| The same for each account | A write for each of 100 M rows at expiry. A hashed table instead fills up within hours at 6,000 commits/s |
| **The cluster keeps the progress that the client ignores** | Chosen. One rule for every filter, and as strong as a client that saved `Progress` |

An edge knows, for each consumer, the time of its last message and the seq that it has passed. That is a fact about the log: *this filter has no message from here to there*. Edges report it for consumers at the head whose last message is older than an eighth of the retention, so a filter has about eight spans at most. The state keeps them under a digest of the filter, the version and the shard. Only an expired time cursor asks for them, so no other replay can change.

- It needs ops 2 µs apart ([O2](bugs/bug-O2-quiet-and-slow-consumers.md)). The cursor is inclusive, so it names a wanted message that has expired, and only the spacing proves that the client has it. The first design overlooked this.
- A span ends at a seq, not at a time. A block that a filter of DIDs passes over gives only the time of its last event's first op, which would have refused an idle relay's cursor.
- To forget a span is safe, so there is a plain limit of 100,000 filters.
- Not built: using a span to shorten a replay from a cursor that has not expired. The TypeScript client redials when idle, and so replays its whole quiet time again. The index is the general answer to that.

## The dictionary

Trained by `experiments/dictionary` on the simulator's invented records, so that it holds nobody's data. Measured on the 150 frames of the public sample, whose messages have a mean of 687 bytes:

| Dictionary | None | 2 KiB | 4 KiB | 16 KiB | 64 KiB |
|---|---|---|---|---|---|
| Bytes for a message | 427 | 274 | 272 | **262** | 263 |

What is left is mostly DIDs, CIDs and text. The times were taken on a busy machine, and are not reported.

## Smaller decisions

- **`fromTime` with `cursor` is refused.** Either order of precedence hides a mistake: a stock client adds its saved cursor to a fixed URL, which would be the other relay's.
- **A first notice's `time_us`** is just before the asked start, or the least time cursor if that was a seq. A client that saves it, with or without adding one, gets repeats or a refusal and never a gap.
- **The halt is an `info`**, which every feed's clients already bear. It goes only to a consumer at the head, since a replay is not halted.

## Details that left the manual

A time at which the relay was down gets only an `info` named `OutdatedCursor`, since the relay cannot know whether it had events then. The error for a lost seq names the cursor to go on from.

The time of the last operation that expired is still a cursor. So is that of a quiet filter's last message, however old, if a consumer with the same filter in its URL has been connected within the window.

Stock clients retry a refused cursor for ever, so each repeat waits longer, and `driftwood consumers` lists them. With `--expired-cursor=continue` they get an `OutdatedCursor` notice and then the oldest event, and have a gap if they ignore it. Expired events stay readable for up to 30 s, so that a replay from the oldest is not overtaken.

## What a model-run review found

No false span, by reading. It suspected a filter that changes while its span is read, a partial write, lost events, a redaction, a restore, and blocks that lose `SpacedFrom` between edges or on disk. Each either ends the span or leaves it true of the log. No test was left of the old rule for ops from before the upgrade, so `TestTheLowestValidTimeSkipsNoOpOnEitherSideOfTheUpgrade` was added.
