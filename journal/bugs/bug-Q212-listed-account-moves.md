# Q212: a listed account got a `#sync` after a faultless move

**Found by** a model-run check of moves. The release before did the same.

**Cause.** Its head was newer than the day on which its new host was added, so a sweep took it for a commit that the stream had left out.

**Fix.** A listed head that an account has come with is no such commit.

**Tests.** `TestSuspect`.
