# An account that moved to a full host was held

**Found by** a model-run check of commit chains.

**How it showed.** An old account moved from a host that the relay did not read to one at its `--accounts` limit. Consumers got nothing.

**Cause.** A move counted only if the account had been relayed or listed before.

**Fix.** From version 7 on it also counts if the account is a day old, by its audit log or by its row. Letting in every account with a former host was rejected: a flood would need only a second operation for each.

**Elsewhere.** The move can come before or after the first lookup, and a mirror has none.

**Tests.** `TestAnOldAccountThatMovesInIsNotHeldThoughItWasNeverRead`.

**Cost.** One flag in a row. A flood that ages its DIDs for a day and then moves them passes the limit.
