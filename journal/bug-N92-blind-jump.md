# N92: a jump by a clock that was behind the seq gave seqs out twice

**Found by** a model-run check of the fix for [W6](bug-W6-wrong-clocks.md), which caused it.

**How it showed.** After one start with a fast clock and a late directory, two starts from one snapshot jumped to the same seq, and 178 seqs named other events.

**Cause.** To spare a stride, a clock that was behind the head jumped a fixed 60 million. That depends on the state alone, so every copy of the state landed in one place.

**Fix.** Such a jump adds a stride again, which the state records, so its target rises with the clock. What the fixed distance was for is done by not trusting the clock: if it is unproved and behind the seq, the leader waits for the directory before it jumps.
Making a jump again once its clock had proved slow was tried and taken out: nodes take a second jump in one term for a lost log, and exit.

A later check (N04) added a stride with clocks that were ten seconds apart, and two jumps in a row. A leader whose clock will pass the seq within two minutes now waits for that, which stops the feed for as long.

**What is left.** A jump by a fast clock, while the directory is away, puts the seq ahead. A restart before the time has caught up then adds a stride that earlier backups lack, so restoring one of those lowers the seq, and consumers get `FutureCursor`. A slow clock that is still above the head can likewise jump below a lost past. afaf386 did the same.
Waiting for the directory at every start would end that, but a lone node could then serve no history during the directory's outage.

**Cost.** A lone node whose clock is behind its seq serves nothing until the directory answers.

**Tests.** `TestALeaderWhoseClockIsSecondsBehindTheLastJumpAddsNoStride` (role/sequencer), and `TestOneCopyJumpsHigherEachTimeThoughTheClockIsBehindIt` (plan). `TestABackupFromBeforeAJumpByAWrongClockJumpsHigher` is expected to fail.
