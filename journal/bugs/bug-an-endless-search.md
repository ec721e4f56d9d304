# The search for a host's lowest cursor begins again for ever

**Found by** a model-run check of [the fixes of chains/11](bug-chains-11-refused-cursor-zero.md). It is open, and those fixes caused it: 1879d136 reads such a host live.

**How it showed.** A host refuses cursor 0, never says `FutureCursor`, answers a second connection with 503, and notices a hang-up 300 ms late. None of its 323 commits came in 190 s, while it was dialled 8 times a second. With 429 it takes a delay of 3 s.

**Cause.** The live dial that ends a failed search comes before the host has let go. `oldest.afterNoAnswer` takes that for an outage, and begins again at cursor 0.

**One attempt, not kept.** Dialling live again after a live dial that did not open ended the loop in three runs on real processes, with the first commits missed. The test still failed: there the lone search finds the cursor, and the dial for that is refused in turn. The cause of both is that a 503 does not widen the gap between connections, as a pause does. That is the one to try. No time was left for it and its check.

The same check found that where such a host answers 429 and needs 1.2 or 1.5 s, the lone search fails after 30 s, and the commits of that time are missed with the backlog: 147 of 173. Before the lone search they were relayed. It stays, since without it every such host loses its backlog, however quick it is.

**Test.** `TestAHostThatIsSlowToLetGoAndAsksForNoPauseIsRead` is expected to fail.
