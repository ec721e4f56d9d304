# Going back to the sixth release erased new posts, and made later restores panic

**Found by** a model-run check of the core. A lone node with a bucket was upgraded, and then put back on the copy of its folder. An account that had been redacted and restored long before lost 19 of 19 commits, and was taken down. A later restore on this program panicked in `ruleHostAgain`.

**Cause.** Version 7 wrote its new kinds of ruling into the object that the sixth release reads. That ignores fields which it does not know. So it took a restated redaction for a new one, and wrote the hosts back without their cursors.

**Fix.** Rulings that need version 7 lie in an object of their own. The others stay where they were, so the sixth release still applies a takedown that was made meanwhile. A higher format number would have had it refuse them all.

**Elsewhere.** A store's file is in a folder that the sixth release refuses, and it reads no branch's object.

**Its check** found that a second upgrade then applied the first one's removals and drops, over what had been decided since: 11 of 32 commits went out. The sixth release records no reversal of those. So a state only stores such a ruling if it is stamped before the state's own move to version 7.

**Cost.** One more GET for each command.

**Test.** `TestTheSixthReleaseMisreadsNoRulingOfAnUpgradeThatWasTurnedBack` (upgrade).
