# Bugs

Each note says how a bug showed, its cause, the fix and what that cost. A note is named by the bug's id. In an id such as `t-core/10`, the first part names the model-run check that found it, and `f-` marks a check of fixes.

The README's [known issues](../../README.md#known-issues) have plain names. The journal, and comments in older tests, use these ids for them:

| Name in the README | Id in the journal | Read |
|---|---|---|
| gap after an early partition | | [note](bug-0.8-ci-01-gap-after-an-early-partition.md) |
| unseen stream reset | an unseen new stream | [resuming-a-stream](../resuming-a-stream.md) |
| status before a late key | x-accounts/03 | [note](bug-0.8-x-accounts-03-status-before-a-late-key.md) |
| miss just after a move | y-accounts/04 | [note](bug-0.8-y-accounts-04-miss-just-after-a-move.md) |
| trailing head | y-accounts/01 | [note](bug-0.8-L12-parked-commits-in-doubt.md) |
| clock behind a drop | y-accounts/02 | [note](bug-0.8-known-dropped-backlog-returns.md#clock-behind-a-drop) |
| former key after an import | y-records/04 | [note](bug-0.8-y-records-04-a-former-key-replaces-an-import.md) |
| deleted while paused | y-records/03 | [note](bug-0.8-y-records-a-later-head-is-forgotten.md#deleted-while-paused) |
| crowded shelves | x-hosts/01 | [note](bug-0.8-x-hosts-01-a-shelf-displaces-commits.md) |
| slow replay after expiry | | [note](bug-0.8-known-slow-replay-after-expiry.md) |
| needless sync | a needless #sync | [note](bug-0.8-known-needless-syncs.md) |
| restore loses the tail | | [note](bug-0.8-known-restore-loses-the-tail.md) |
| unrecorded move | an unrecorded absence, AC5 | [note](bug-0.8-known-unrecorded-move.md), [its cost](bug-0.8-x-hosts-02-second-head-costs-commits.md) |
| reboot beside a dead voter | S10 | [note](bug-S10-restart-beside-a-dead-voter.md) |
| slow voter | | [note](bug-0.8-scale-03-slow-voter.md) |
| five-node split | S4 | [note](bug-S4-partial-faults.md) |
| no room to import again | no room for a new import | [kept-records-budget](../kept-records-budget.md) |
| erasure behind backups | an erasure behind backups | [eighth-release-checks-of-storage](../eighth-release-checks-of-storage.md) |
| busy export | V34 | [pacing-large-exports](../pacing-large-exports.md) |
| wide gap | size/04 of 0.8 | [note](bug-0.8-size-04-wide-gap.md) |
| pause in an old backlog | chains/06 | [note](bug-chains-06-pause-in-a-backlog.md) |
| records from 0.6 | a tree with no root | [note](bug-backfill-03-deleted-while-owed.md) |
| counted twice | | [note](bug-0.8-x-records-03-a-write-spoils-a-recall.md#seen-and-left) |
| broken entry | kept/06 of 0.8 | [note](bug-0.8-kept-06-a-takedown-needs-the-host-to-be-undone.md) |
| cursor between imports, own end after a restore | kept/03 of 0.8 | [note](bug-0.8-kept-03-a-cursor-between-imports.md) |
| burst of large commits | H3 | [note](bug-H3-strangers-delay-everyone.md) |
| many small floods | H2 | [note](bug-H2-lasting-flood.md) |
| flood that changes | V37 | [limits-on-strangers](../limits-on-strangers.md) |
| dropped backlog returns | | [note](bug-0.8-known-dropped-backlog-returns.md) |
| doubled account limit | account limits, t-ops/01 | [note](bug-t-ops-01-silent-accounts-fill-the-limit.md) |
| slow requests | feeds/04 | [note](bug-feeds-04-one-client-keeps-out-long-filters.md) |
| copied rev | H4 | [note](bug-H4-escapes-from-limits.md) |
| many attacks at once | E1 | [note](bug-E1-inputs-that-swell.md) |
| slow second at the directory | outside/04 of 0.8 | [note](bug-0.8-outside-04-a-slow-second.md) |
| many moves to a slow host | | [eighth-release-checks-of-accounts](../eighth-release-checks-of-accounts.md#seen-and-left) |
| retries in a dead zone | V65 | [note](bug-C3-crowded-store.md) |
| Seen, and not explained | V50, V52, V54, V55 to V58 | [proved-time](../proved-time.md), [kept-records-review](../kept-records-review.md), [release-figures](../release-figures.md), [starved-machines](../starved-machines.md), [flaky-tests](../flaky-tests.md), [note](bug-web-commits-after-a-reset.md) |

V38, V39, V45, V46 and K73 are [missed goals](../../docs/performance.md#missed-goals): too few cores after a loss, 20,000 commits/s, faults that overlap, a drain under a crowd, and laggards.
