# A record under load and faults before release 0.8

A model-run check, which wrote none of the release's changes, recorded what hosts sent and what consumers got while nodes failed. Each node was the unchanged program, as a process in a network of its own. The 48 hosts, the directory and the consumers were a rig's, which is not in this repository. Up to five runs shared four cores, so rates were low and no latency was judged.

**No run showed a lost or changed seq, a broken chain, a forged or foreign commit, a false status, a silent skip, an account short of its head, or a takedown that a restore had lost.** One backfill ended wrong, and one default stopped the keeping of records. Valid commits were missing behind a `#sync` or an inactive status, and after moves more of them than with ee316e5b.

## Finds

| | What happened | In ee316e5b | Outcome |
|---|---|---|---|
| 1 | A backfill that resumed across a restore lacked records for good, with no `lacking` | Yes | Fixed by eeadb7ed. Its case holds at 18bdc42b |
| 2 | With default flags, the budget for kept records fell to 1 byte on stores that were 0.1% full | No | Since 725d4ffa the budget is a sixteenth of the stores at least. k3 left no record out |

**Find 1** showed in r1, for one account. It was then staged on a lone node:

1. An account has four records, and a backup is taken.
2. The account is taken down and restored. Its records come again behind a `sync`, so its old rows are dead.
3. An app's backfill skips those rows, and stops at a line from before the backup.
4. The relay goes back to the backup, and accepts the app's cursor. It repeats the takedown's end, but not the `sync`.

The app ended with 1 of 5 records at 08a51607 and at ee316e5b. With no takedown, or no restore, it had all five.

**Find 2** showed in m1, d1 and k1. A window of 72 hours at 300 commits a second did not fit the disks, so it left nothing. `lacking` counted the accounts, so no answer was wrong. The first guess was a file lost with an old disk, since m1 and d1 both had one. But k1 had no fault. The rig had also read a `lacking` over 999 as 0.

## The promises

| Name | Promise | Source |
|---|---|---|
| P1 | Any replay on any node gives the same event at a seq, and seqs only rise | The brief, [promises](../docs/promises.md) |
| P2 | Commits chain exactly. A break is a `#sync`. Nothing is forged or out of order | The same |
| P3 | Only the host that the directory names is relayed, for commits and for statuses | The same |
| P4 | With healthy hosts, p99 is under 2 s | The same. **Not judged** |
| P5 | An expired cursor or a slow consumer gets an explicit end, and nothing is skipped | The same |
| Head | Every account ends at its host's head and status | [Promises](../docs/promises.md#completeness) |
| All | Every valid commit goes out, but for the listed causes. A sound account gets no `#sync` | The same |
| Rulings | A takedown outlives a restore, and nothing goes out while it stands. A replay has no redacted event | [Promises](../docs/promises.md), [recovery](../docs/backups.md#after-a-restore) |
| JSON | Both JSON feeds have the same events. A filter gives exactly its part. Version 2 gives a true copy | [Consuming](../docs/consuming.md) |
| Backfill | A backfill and then the feed give every record, and no dead one. It resumes at any line. A plan is as new as the feed. What the budget leaves out counts in `lacking`, and comes later | The same |
| Recovery | A restart, pause, cut, power cut, or old or empty disk needs no operator. Nodes upgrade one at a time | [Recovery](../docs/recovery.md) |

## The runs

All had three nodes, and all but s1 kept records. Hosts flap, stall, lag, reset, erase and go back to a backup. Accounts skip, swap, forge, rewind, pause, change keys and move. Each run's load lasted 60 to 240 s.

"Missing" counts the accounts with a missing commit that the rig had no excuse for. Its excuses predate [the rule for moves](only-heads-count.md), and were not widened. The other flags are explained below.

| Run | Commit | What it had | Commits/s | Events | Faults | Missing | Verdict |
|---|---|---|---|---|---|---|---|
| d1 | ba6465f9 | Default flags, mixed faults, redactions | 301 | 69,042 | 11 | 6 | **Find 2** |
| d2 | 03890735 | The same, with a retention of 1 h | 297 | 68,416 | 12 | 7 | Held |
| d3 | a95e407c | The same, another seed | 305 | 69,948 | 24 | 9 | Held |
| m1 | ba6465f9 | Dense moves, stray commits and new keys | 327 | 82,270 | 15 | 192 | **Find 2** |
| m2 | 03890735 | The same, with a retention of 1 h | 343 | 87,446 | 16 | 126 | Held |
| m3 | 08a51607 | The same | 338 | 85,493 | 16 | 152 | Held |
| m4 | 18bdc42b | The same, for 150 s | 328 | 59,215 | 8 | 101 | Held |
| r1 | 03890735 | 3 restores, no bucket | 252 | 67,351 | 21 | 1 | **Find 1** |
| r2 | 336833c7 | 2 restores, 239 takedowns, a mock bucket that failed 14 times | 250 | 66,210 | 11 | 0 | Held |
| r3 | a95e407c | 4 restores, many takedowns, SeaweedFS with pauses | 246 | 54,032 | 10 | 3 | Held. The checker missed two planted faults |
| r4 | 18bdc42b | 3 restores, no bucket | 222 | 47,580 | 15 | 0 | Held |
| u1 | 336833c7 | A roll from ee316e5b, one node back and forward again, a failing bucket | 288 | 72,718 | 16 | 2 | Held |
| u2 | 08a51607 | A roll, then 2 restores, the first from a backup of version 7. SeaweedFS | 253 | 54,620 | 17 | 8 | Held |
| u3 | 18bdc42b | The roll of u1, with no bucket | 241 | 48,248 | 14 | 2 | Held, but for a loss of version 7 before the roll had ended |
| k1 | 03890735 | The budget met on purpose | 309 | 36,571 | 0 | 0 | **No verdict on backfills**: the rig judged before the records had come again |
| k2 | c3fd8ca1 | The same with faults, judged after that | 309 | 36,624 | 6 | 0 | Held, with no flag |
| k3 | 5387c411 | The load of k1, for 60 s. The budget stayed over 2 GB where it was read | 292 | 22,323 | 0 | 0 | Held, with no flag |
| x1 | 3727c197 | Redactions and `adopt-archive`, a failing bucket, a retention of 90 s, restarts of all | 305 | 68,224 | 25 | 1 | Held |
| w1 | fdc504a9 | Power cuts on ext4 images, redactions | 250 | 48,362 | 15 | 0 | Held, with no flag |
| s1 | fdc504a9 | Four slow readers, a retention of 30 s | 1,109 | 153,459 | 0 | 0 | Held |

"Held" is the verdict after reading. The rig's own verdict was a failure in every run that had a flag.

### Missing commits after moves

The runs had the same seed and load: some 3,800 moves or steps of one, and 4,700 stray commits. The busiest accounts move every few seconds. Timing and the machine's load differed.

| Program | Missing, in flight at a move or new key | Missing otherwise | In accounts | The relay's `#sync`s |
|---|---|---|---|---|
| ee316e5b | 3,554 | 1,086 | 71 | 2,377 |
| ee316e5b, again | 3,626 | 1,397 | 99 | 2,401 |
| ba6465f9 (m1) | 4,372 | 2,404 | 192 | 2,399 |
| 03890735 (m2) | 3,928 | 1,325 | 126 | 2,511 |
| 08a51607 (m3) | 4,111 | 1,843 | 152 | 2,423 |

So the number of `#sync`s is about the same, and each stands in for more. After 336833c7, which keeps commits through a further move or a new key, 5,253 and 5,954 were missing in all, against 4,640 and 5,023. Accounts with a gap near the first missing commit were 65 in m2 and 24 with ee316e5b.

About 30 accounts' stories were read, of over 600. Each was one of these:

- A gap, a `#sync`, a new key or a further move came before the host's head had vouched for the commit.
- A second new key came within about 2 s, or probably while nodes were down.
- The account became inactive for good, just after a move or behind a lost activation.
- Its host was taken down or limited while the commit was parked, or a restore brought a limit back.
- It moved before a restored relay had read the commit again.
- Its new host's revs were below the feed's.
- In u3, while the cluster was still at version 7, a move or a new key dropped commits behind a lost activation. ee316e5b does that too.

### What else was flagged

Where a flag came many times, only a few were read.

| Run | Flag | Cause |
|---|---|---|
| m1 to m4, d2, r2, u3 | A needless `#sync` | In the five that were read, it stood in for a missing or refused commit |
| m1, m2, d2, r1, r3, r4, u2, x1 | A copy or backfill was wrong for a time | The time spanned a restore or restarts, or the plan had `lacking`. In d2 an account's 1,500 records took 23 s to follow their `sync` |
| m1, m2, d3, r1 | A list cursor missed a return | Probably a `#sync` hid a record, so the account had never left. In m1 its records were still owed |
| r1, r4 | A wrong copy | The same account in both. In r1 it was taken down, unannounced, 5 s after the start, and never had an event |
| r3 | 14 commits of a lifted takedown went out after a restore | This release [allows that](../docs/backups.md#after-a-restore) |
| s1 | Two slow readers got no error message | They got close 1001 with a reason. Seven got `ConsumerTooSlow`, and none skipped an event |
| u1, u3 | A stale plan | That node ran ee316e5b at the time |
| u1 | A node died | The rig's shell sent SIGHUP to a paused node |

## The checker

It was the one used on ee316e5b, with these added:

- A plan must cover what a live consumer had when it was asked for. ee316e5b failed that for 12 of 20 plans and 13 of 22, and this release for none.
- Four busy accounts are taken down after each backup. Every node must call them inactive after the restore, and none of their commits may go out until the takedown is lifted. No fault was planted for this check.
- Rolls and roll-backs, and `adopt-archive` when a redaction asks for it.
- In k2, no more accounts may be wrong than `lacking` counts. Which ones it counts was not checked.

Each run planted about 20 faults in its own record. In r3 a dropped commit and a needless `#sync` were missed, probably since the excuses for a restore covered the chosen commit. So "All" is weak in runs with restores. In k1 a backfill that lacked an account was missed, and in one run of ee316e5b a dropped create.

## Not judged

- P4, and the brief's scale: 30,000 hosts, 6,000 commits a second, a 2 GB repository, and 40 readers six hours behind.
- Zones, a lone node under load, wrong clocks, full disks and damaged or lost files.
- Rulings of a moved relay, a copy or a trial. No restore asked about any.
- Whether erased bytes have left the disks and the bucket. Only replays were checked.
- The expiry of files that a backup names, and a restore after a purge.
- A host that cuts every replay, a directory with no change feed or audit logs, and its real rate limit.
- The reference software, the dashboard, and every commit after 18bdc42b, but for k3.
