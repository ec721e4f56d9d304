# Y24: three small side effects of fixes

What was left open here is settled in [told and seen](../told-and-seen.md).

**Found by** a model-run check of the fixes for G25, G24 and U3. Each showed in 2 of 2 runs, and not before its fix.

| Fix | How it showed | Cause | A fix might |
|---|---|---|---|
| [G25](bug-G25-both-moves-at-once.md) | While the relay was down, an account made two valid commits, left, returned and was deactivated. The commits were still withheld after 70 s. With a reactivation, they came after both statuses | They wait for the host to name its head, and `Judge` ends an inactive account's check as in step | Ask for the rev in the host's list |
| [G24](bug-G24-taken-down-and-called-active.md) | An account that was only listed, as deactivated, was activated. Its host sent `#sync` and then `#account`, and the `#sync` was dropped. The status and later commits were right | The `#sync` makes the listed status count, and `park` keeps no `#sync` | Owe a `#sync` at the activation |
| [U3](bug-U3-reset-at-a-quiet-host.md) | In a half-upgraded cluster, hosts that give `OutdatedCursor` as an error frame were dialled 16 or 17 times after a failover to an old node, against 4, and ended on a new node. Nothing was lost | The last release takes `ExpiredDigest` for a real digest, and asks for the expired event | Store it only from version 5 on |

**No fix was tried.** The three fixes stay, since each mends a worse bug.

**Tests,** expected to fail: `TestCommitsThatWaitAfterAReturnAreJudgedThoughTheAccountIsDeactivated` (repair/policy) and `TestASyncJustBeforeAListedAccountIsActivatedGoesOut` (sequencer/state). The third has none: it takes the last release's program, and ends with the upgrade.
