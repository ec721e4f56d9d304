# Y12: a member that moves to a down voter's address takes its seat away

**Found by** a model-run check of the fixes for membership.

**How it showed.** One of three voters was killed, and an edge restarted with its own folder at that address. Within 100 ms the group had two voters, with no spare. Five voters became three in the same way. No stop or loss was seen.

**Cause.** This is the half of [G15](bug-G15-member-that-moves.md) that its fix missed. `PassedOver.Mark` (sequencer/plan) gives `Voters` a view without `ClusterVersion`, so `Superseded` uses the old rule there.

**No fix was tried.** `Mark` should keep the version, but that is not enough. Going by the code, health would then give the member that moved 503, "the node is replacing a lost voter", for as long as that voter is down. Both must change together.

**Test,** expected to fail: `TestADownVoterKeepsItsSeatWhenAMemberMovesToItsAddress` (sequencer/plan).

**Since.** [Recorded identities](../recorded-succession.md) replaced this, and say what is left.
