# One small export filled the store (review/02)

**Found by** a model-run review of the code.

**How it showed.** Two records under 700 paths became 360 MB, and the import began again each minute.

**Cause.** Imports were charged to nobody.

**Fix.** A host is charged for what its accounts' records take beyond their exports, or beyond 32 MiB each. Past a fifth of the free room, such an account is left to the log, where its host waits and health names it. Charging all bytes would have sent most of a large honest host that way.

**Elsewhere.** A host that really sends very many exports of up to 32 MiB is bounded only by its limit of accounts.

**Test.** `TestAnExportThatSwellsLeavesOthersTheirRoom` failed on 1879d136. The find's case holds.

**Cost.** None measured.
