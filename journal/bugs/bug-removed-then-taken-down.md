# After a restore, a host that had been removed and then taken down was removed again

**Found by** model-run checks of the core and of the clients' record. `hosts restore` then removed it, and after `hosts add` 47 of 50 dropped commits went out.

**Cause.** A removal that is applied again waits until the host has been read as far as before. Only an addition cancelled that, though a takedown makes a host known too.

**Fix.** The takedown cancels it, and drops from where the host was removed.

**Test.** `TestARestoreKeepsTheTakedownOfAHostThatHadBeenRemoved` (regress/restore).
