# N92: a jump by a clock that was behind the seq gave seqs out twice

**Found by** a model-run check of the fix for [W6](bug-W6-wrong-clocks.md), which caused it.

**How it showed.** After one start with a fast clock and a late directory, two starts from one snapshot jumped to the same seq, and 178 seqs named other events.

**Cause.** To spare a stride, a clock that was behind the head jumped a fixed 60 million. That depends on the state alone, so every copy of the state landed in one place.

**Fix.** Such a jump adds a stride again, which the state records, so its target rises with the clock. What the fixed distance was for is done by not trusting the clock: if it is unproved and behind the seq, the leader waits for the directory before it jumps.
Making a jump again once its clock had proved slow was tried and taken out: nodes take a second jump in one term for a lost log, and exit.

A later check (N04) added a stride with clocks that were ten seconds apart, and two jumps in a row. A leader whose clock will pass the seq within two minutes now waits for that, which stops the feed for as long.

**The boot race.** A wrong clock and a missing directory have one common cause, a power cut after which the relay starts before the network. So a clock that is over two minutes from the log's last time now waits up to a minute for the directory.
With `flow`, one that is behind the seq waits as long. It used not to, so a machine with no battery for its clock added a stride at each such boot, and the ninth took the seq past 10^15, which the records feed reads as a time. That now takes nine outages of over a minute, each at a boot.

[D1](bug-D1-shared-wrong-clock.md) has since ended that: such a clock waits for a proof under `flow` too, and hosts can give one.

**Smaller strides were weighed, and left.** A target must rise with the clock, and lie above the head for every clock. It cannot then equal the clock from the head on, so some copy of the state always jumps lower than another.
With a step of hours in place of years that heals sooner, but the lower jump can land among seqs that were used, with no error. A stride gives `FutureCursor` instead.

**What is left.** A jump by a fast clock, while the directory is away for over a minute, puts the seq ahead. A restart before the time has caught up then adds a stride that earlier backups lack, so restoring one of those lowers the seq, and consumers get `FutureCursor`. A slow clock that is still above the head can likewise jump below a lost past. afaf386 did the same.
Waiting for the directory at every start would end that, but a lone node could then serve no history during the directory's outage.

**Cost.** A lone node whose clock is behind its seq serves nothing until the directory answers. One that was down or idle for two minutes, and starts in an outage of the directory, serves nothing for a minute.

**Tests.** `TestALeaderWhoseClockIsSecondsBehindTheLastJumpAddsNoStride` (role/sequencer), `TestAClockInDoubtWaitsForTheDirectoryBeforeAJump` and `TestOneCopyJumpsHigherEachTimeThoughTheClockIsBehindIt` (plan). `TestABackupFromBeforeAJumpByAWrongClockJumpsHigher` is expected to fail.

**Since.** [One proved time](../proved-time.md) replaced this, and says what is left.
