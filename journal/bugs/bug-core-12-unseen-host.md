# core/12: a host that the relay had not seen could not be taken down

**Found by** a model-run check of the core. The command failed, and the host was later crawled.

**Cause.** The host was looked up before it was banned.

**Fix.** The ban comes first, and adds it. `hosts redact` still refuses an unknown name, since to say "erased" of a mistyped one would mislead.

**Test.** `TestAHostCanBeTakenDownBeforeItIsSeen` (regress/restore).
