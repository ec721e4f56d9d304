# Lifting a takedown called a deleted account active

**Found by** a model-run check of the operator's tools.

**How it showed.** A moved account was deleted during a takedown. At `accounts restore` consumers got `active: true`, and `deleted` 17 s later.

**Cause.** The deletion was withheld until a check, and none runs during a takedown. The reversal announced the last status that had counted.

**Fix.** With a status withheld, the reversal of any takedown waits for the host's answer. An old move [no longer withholds one](../a-doubt-ends.md).

**Cost.** That account stays `takendown` until its host answers, or the takedown is reversed once more.

**Test.** `TestLiftingATakedownRevivesNoAccountThatWasDeletedMeanwhile`, which is the check's own, with a move of an hour ago added.
