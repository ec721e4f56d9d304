# The search for a host's lowest cursor begins again for ever

**Found by** a model-run check of [the fixes of chains/11](bug-chains-11-refused-cursor-zero.md). It is open, and those fixes caused it: 1879d136 reads such a host live.

**How it showed.** A host refuses cursor 0, never says `FutureCursor`, answers a second connection with 503, and notices a hang-up 300 ms late. None of its 323 commits came in 190 s, while it was dialled 8 times a second. With 429 it takes a delay of 3 s.

**Cause.** The live dial that ends a failed search comes before the host has let go. `oldest.afterNoAnswer` takes that for an outage, and begins again at cursor 0.

**Not fixed.** It was confirmed too late for a change and its check. The one to try is to dial live again after a live dial that did not open.

The same check found that where such a host answers 429 and needs 1.2 or 1.5 s, the lone search fails after 30 s, and the commits of that time are missed with the backlog: 147 of 173. Before the lone search they were relayed. It stays, since without it every such host loses its backlog, however quick it is.

**Test.** `TestAHostThatIsSlowToLetGoAndAsksForNoPauseIsRead` is expected to fail.
