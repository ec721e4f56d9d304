# W6: a wrong clock dated events

**Found by** a model-run check of the whole system against its promises, at afaf386. K15 and K16 were known.

**How it showed.** With one node of three down, a node already marked `bad clock` dated every event: `time_us` stood still, and a time cursor skipped 391 events with no notice.
A lone node that started an hour fast dated events ahead for good and took future revs. One that started ten minutes slow refused valid commits.

**Cause.** The time was worked out afresh from whichever clocks were heard, and of two the earlier won. Nothing remembered which had been right, the mark was dropped once fewer than three were heard,
and a lone node had nothing to compare with. Revs were judged by each ingest node's own clock.

**Fix.** Every sequencer keeps a `plan.Clock`. A time is *proved* by a majority of the clocks that are not marked, or failing that by the directory's `Date` header, and then runs on by the monotonic clock.
A later answer of the directory replaces it only if the node's wall clock agrees, so neither can mislead alone once a time is proved. The mark stays until the clocks agree. Heartbeat replies carry the time, and revs are judged by it.
No ingest session begins on an unproved clock while the feed waits for the directory anyway.

**Jumps** (the lead at `plan/jump.go`, which a later check reproduced as N110, and the case `first-seq-falls` of W3). The target was the clock plus as many strides of 3.5 years as the head needed *today*, so one state jumped lower on a later day,
and one start with a slow clock added a stride that earlier backups lacked. The state now records its strides. A clock that is behind the head is first checked against the directory's.
For older states the number is worked out from the times of their jumps and head.

**Options left.** An offset in place of strides heals by itself, but would jump below seqs that afaf386 gave after a `--first-seq`. Stopping the feed when a lone node and the directory disagree is safe, but lets a bad header stop a relay for good.

**Cost and limits.** One `HEAD` request when no majority exists, and one each 5 s while the clocks differ. A directory that hangs delays a lone node's start by 2 s.
With `--directory-outage=flow`, or a directory that sends no `Date`, a lone node's own clock counts as before. The state has a new field, from version 5 on.

The first version of this fix caused [N91](bug-N91-clocks-put-right.md), [N92](bug-N92-blind-jump.md) and [N93](bug-N93-wrong-date.md). Since [D1](bug-D1-shared-wrong-clock.md), a majority of clocks is no proof.

**Tests.** `plan/clock_test.go`, `plan/jump_test.go`, and `TestALoneNodeWithAWrongClockGoesByTheDirectorys` (regress/leader), which fails at afaf386. The three cases and `first-seq-falls` hold.

**Since.** [One proved time](../proved-time.md) replaced this, and says what is left.
