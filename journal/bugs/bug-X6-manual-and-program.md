# X2, X5, X6 and the import: where the manual and the program differed

**Found by** a model-compiled list of the documents' promises, and a comparison of the manual with afaf386's.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `hosts import URL`, which the guide calls a summary, imported at once if the old password was not set, and so without that relay's takedowns | Only settings needed `--yes`. The manual had been changed to say so | Every import of a relay needs it. Scripts must add it | `TestImportStartsHostsAtTheirNewestEvent` |
| A host with held accounts was `throttled`, with no reason | The reason came only from a wait | It is given | The test of a limit of nobody, in `operator/import_test.go` |
| The manual no longer said that `redact --no-wait` returns at once | The help's promise had been taken for its opposite | It returns at the commit, so the manual says both | None |

`--accounts=-1` was said to admit nobody, and accounts that move in were said never to be held. Both cannot hold for one that moves in. To hold it would drop the commits of a migration, so the second stands.
