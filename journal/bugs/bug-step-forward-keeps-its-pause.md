# The commit that mended an account waited for a quarter of its silence

**Found by** a model-run check of clients, on the reference PDS.

**How it showed.** An account had been `desynchronized` for 640 s after a return. Its next post came out after 172 s.

**Cause.** That commit needs two checks. The first succeeded and left the mark as it was, so the second waited for the old spell's pause.

**Fix.** A success after a failure is followed within 250 ms, and any other success within a minute. To end the spell was rejected, since it also paces an account that needs a resync after each commit.

**Test.** `TestAStepForwardAfterALongSpellIsFollowedAtOnce`. The check's own case takes 15 minutes, and was not run again.
