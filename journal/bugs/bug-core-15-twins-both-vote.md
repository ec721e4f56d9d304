# core/15: twins of one voter gave one seq to two events

**Found by** a model-run check of the core. It is what [G11](bug-G11-twins.md) had left.

**How it showed.** A copy of a voter's folder started while another voter could not replace its `node.json`. That one restarted. A partition then left it with the earlier process, and both sides confirmed a takedown at seq 3.

**Cause.** A sequencer learned of a later process only from that process, and kept it only on its own disk.

**Fix.** Sequencers pass on the latest process of each voter: with every answer to a probe, so before a restarted one takes part, and once a second on each link. The second covers the same mistake for a new voter that has never met the later process.

To refuse an answer until the number is stored would let one full disk stop another voter's restart.

**G11's rest.** If none of the voters that answered could store the number, and they restarted together, only the later process knew of it. An answer now says that it is unstored. A start waits until one other voter of three has stored it, or two of five. Those that forget then cannot recover without asking one that remembers. A failed write is tried again each second, also with no leader.

So a voter's start now waits while both others, or three of four, cannot replace their `node.json`, and health names one. The sixth release never says "unstored", so the bug remains until it has left.

**Cost.** A few hundred bytes a second on each link between sequencers. The sixth release ignores the field.

**Test.** `TestAVoterThatCouldNotStoreALaterProcessIsToldOfIt`, `TestTwinsDoNotBothVoteThoughNoVoterCouldStoreTheLater` and `TestAStartThatNoVoterCouldStoreGoesOnOnceTheirDisksAreMended` (regress/leader); `TestOneOfFiveVotersWaitsUntilTwoHaveStoredItsProcess` (consensus/core).
