# A status overtook the commits of a stream that was down

**Found by** a model-run check of accounts.

**How it showed.** A host's stream gave 502 while its calls worked. An account posted three times and deactivated. The relay announced that, and parked the commits when they came.

**Cause.** A stream that was down or stalled was evidence enough for a status, though not for a `#sync`.

**Fix.** From version 7 on an inactive status waits for the stream as a `#sync` does, and consumers are told `desynchronized`. Taking the status back when the commits come was rejected: it would call an account active that its host has taken down.

**Elsewhere.** An activation overtakes nothing, and still needs no stream.

**Tests.** `TestAStatusWaitsForTheCommitsOfAStreamThatIsDown`.

**Cost.** A host's takedown reaches consumers only with its stream, or after 72 hours of no stream, or one hour of a stream with no commits.

**Second fix.** 72 hours left a deleted or taken-down account active for days. Any status but `deactivated` now waits one hour. The commits before it are then parked, and go out if it ends. Stalled accounts are checked again after that hour, so a host whose stream is down gets about one more check an hour for each. The test is `TestAHostsTakedownWaitsOnlyAnHourForAStreamThatIsDown`.
