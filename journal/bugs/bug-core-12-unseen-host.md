# core/12: a host that the relay had not seen could not be taken down

**Found by** a model-run check of the core. The command failed, and the host was later crawled.

**Cause.** The host was looked up before it was banned.

**Fix.** The ban comes first, and adds it. `hosts redact` still refuses an unknown name, since to say "erased" of a mistyped one would mislead.

**Its check** found that nothing was dropped, since lifting the ban forgot the host. From version 7 its takedown makes it a host like any other, which is read after `hosts restore`.

**Test.** `TestAHostCanBeTakenDownBeforeItIsSeen` (regress/restore).
