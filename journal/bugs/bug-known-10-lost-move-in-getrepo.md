# known/10 (G23): `getRepo` kept to a move that the directory had lost

**Found by** a model-run check of the known bugs.

**How it showed.** The directory was restored without a move, and neither host wrote. `getRepo` still redirected to the wrong host after 130 s and many sweeps.

**Cause.** A doubted identity was looked up only for an event.

**Fix.** The leader also looks one up when a sweep reads its account, at either host, and before it answers a question about that account alone, as the sync API asks them. If the directory does not answer within 2 s, the stored identity is given.

The test on whole nodes still failed, and showed a second cause. The feed's words are forgotten when it goes back, but queries saw them until the state was next flushed. On a quiet relay the lost move so counted as stated again, for events too. They are now hidden at once.

**Cost.** After a restore, up to 80 lookups a second for sweeps, and as many for questions. Beyond that rate a question gets the stored identity.

**Tests.** `TestGetRepoFollowsNoMoveThatTheDirectoryHasLost` and `TestASweepHasADoubtedIdentityLookedUp` fail without the fix.
