# G24: two more ways to call an account active that its host had taken down

What was left open here is settled in [told and seen](../told-and-seen.md).

**Found by** a model-run check of the fixes for Q62 and [Q65](bug-Q210-head-alone.md). afaf386 had both.

| How it showed | Cause | Fix |
|---|---|---|
| An account was listed as taken down, and its host sent a `#sync` of that head | Only a later rev made the listed status count | So does a `#sync` at the listed rev |
| A host with no `getRepoStatus` listed an account as taken down, and the check announced it as active | A list that differed was assumed to say "active" | The check of an inactive account [reads the list](bug-Y22-list-call-in-a-check.md) |

**Cost.** One more call in such a check. Only the list's first page is read, so an account beyond it is judged as before.

**Tests.** `TestASyncOfItsListedHeadMakesNoAccountActive`, `TestAHeadAloneDoesNotOverruleItsHostsList`.
