# outside/09: an empty page ends another relay's list

**Found by** a model-run check, in `finds-0.8/outside`.

**How it showed.** `--hosts-from` and `hosts import` never saw the hosts behind an empty page.

**Cause.** Both took such a page for the last.

**Fix.** Only a missing or repeated cursor ends a list. The command fails after 1,000 empty pages, and the leader already read at most 1,000.

**Test.** `TestImportGoesOnPastAnEmptyPage` and `TestOnlyListedHostsThatAnswerAreAdded`. The case holds.
