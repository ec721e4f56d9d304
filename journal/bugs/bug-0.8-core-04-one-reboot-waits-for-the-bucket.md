# core/04: one orderly reboot beside a dead voter counted as a cold start of the relay

**Found by** a model-run check of the core (`finds-0.8/core`).

**How it showed.** The leader waited for a silent bucket, the seq jumped, and the next redaction needed `adopt-archive`.

**Cause.** A parting ended the recovery, but did not let the run vouch for the log. So one voter of three vouched.

**Fix.** The parting has what the memo has of the witness: whether the run was sure, and the most current entries that it had held. The run that all keepers give it to takes those over, before it takes any entry. It counts as remembered and not as running, so the leader still looks at the bucket for 2 s, and still jumps after a stop of over 10 minutes.

**Cost.** Three fields in a message that is sent once. A keeper of 0.8 drops them, and the start then jumps as before.

**Tests.** `TestVotersRebootInTurnBesideAbsentOnesWithNoJump` (test/dst, three and five voters), `TestARunVouchesByAPartingForNoMoreThanTheLastRunCould`, and `TestAVoterRebootsWhileAnotherIsDead`, which now forbids the jump.
