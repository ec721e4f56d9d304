# Five commits were not back 20 s after a restore

**Found by** a model-run check, once, in a random run of rulings, backups and restores.

**Not reproduced.** `TestNoMixOfRulingsAndRestoresLosesACommitThatWasRelayed` (regress/restore) mixes takedowns, redactions, bans and removals on a lone node, and demands every commit that had gone out. It held for 114 seeds, after the fixes for [a removed host](bug-removed-then-taken-down.md) and [lifted takedowns](bug-lifted-takedown-repeated.md). The first of those left commits unread for good, but nothing shows that it was the cause.
