# core/07: a restore undid takedowns from before the upgrade

**Found by** a model-run check of the core. This is the first half of V26.

**Cause.** Version 6 made rulings only of later commands.

**Fix.** Once in a term, the leader compares what is in force with the rulings, and restates what has none (`state/earlier.go`). That also mends clusters which are at version 6 already, and records their hosts. The state checks each subject again, since an operator may have reversed it meanwhile. A restated redaction keeps its number and its seq, so a backup that has it skips it. It takes nobody down, since its account may have been restored.

**The first version** asked for each host's standing inside the loop over the hosts, and so took the read lock twice. An entry in between hung the new leader for good. Two guards of earlier fixes met that (`TestTheSearchForWhatLacksARulingRunsBesideEntries`).

**Left.** A reversal from before version 6 has left no trace, so an older backup keeps that takedown. A restated redaction's last rev is not known for an account that has gone on, and is taken from its date. The second half of V26 stays: what only a stopped store has applies when that returns.

**Cost.** A new leader reads the rulings and the takedowns once, in the background.

**Test.** `TestARestoreUndoesNoRulingFromBeforeTheUpgrade` (upgrade).
