# A record under load and faults before release 0.8

A model-run check, which wrote none of the relay, recorded what hosts sent and what clients got while nodes failed. Earlier checks each built a rig and left it outside the repository. The best of them missed a dropped `#identity` and some dropped creates, and had 167 accounts with missing commits and no named cause. [This one](../test/README.md#the-record) stays: `test/regress/record` records, and `test/record` judges. [The earlier record](#the-earlier-record) of this release is at the end.

**In four runs of the final code, with 2.4 million events, no seq was lost or changed, no chain broke, nothing forged or foreign went out, no reader was skipped, no lookup was stale, and each missing event had a named cause.** Two of them ran at 6,000 commits/s. The one of those that began with a rolling upgrade missed P4, with a p99 of 2.19 s. An earlier run found one wrong answer, which is still open.

## The find: a page of two moments

In p1, 2 of 3,749 lookups matched no moment of their account. The finding's text was cut short, so it did not say why.

The wrong guesses were a cache in the follower, which had given both answers, and a deposed leader. The code has neither, and 33,706 lookups in three more runs at that rate were all right. Both answers fitted the catch-up after a restore. So simulations slowed that with narrow links from the hosts, and then 3 of 8 seeds had such answers.

The cause needs no restore. An import fetches an account at its host's head, and the feed then brings commits from before that head. A page has the records of both: with `k0` and `k2` imported, and an older commit that created `k1`, it lists all three, which the account never had at once. `TestAPageIsOfOneMomentWhileTheFeedIsBehindTheImport` stages that on one node, and the page is right if the import is not ahead.

The judge then learned to tell such a page from a stale one. In eight more seeds, all 33 wrong pages were of this kind: each record by itself was true at some moment since the event that had been seen. That the two of p1 were so too is a guess. It is the known issue *page of two moments*, and a run reports it without failing. A fix would refuse lookups until the feed has reached the import's rev, and was not tried.

## What is recorded

| Part | What it does |
|---|---|
| The relay | Three nodes and a follower. The only flags are addresses, `--allow-private-hosts` and `--keep-records all`, so there is no `--plc-unlimited` |
| Faults, in a random order | A kill, a stop, a pause, a cut, an empty disk and an old disk, each of the leader or a random node. A kill of all, and of the follower. A takedown. A restore, with a takedown and a revoked key after its backup. In simulation, half the kills are power cuts |
| The upgrade | From ee316e5b under load, one node at a time, with a kill, a cut, and one node back and forward again |
| Accounts | Their activity follows a Zipf curve. Half of them omit, swap, forge, send a `#sync`, rename, pause, are deleted, change keys and move. A former host goes on sending. Two hosts go down before each fault |
| Readers of the whole feed | One on each node and on the follower, one that roams, one that stops reading for 40 s, one slowed by a rate, one that uses up three keys' history, one whose key is revoked, and a last replay on each |
| Other clients | Both JSON feeds, a backfill that is resumed, another at the end, `listRepos`, and lookups on every node just after an event has arrived |

The rig has hosts of its own, on the harness's nodes and `atptest`'s accounts. `harness.Host` answers from its stream, so it cannot omit a commit, and it scans all its frames for each write.

## The promises

| Promise | The check | On the final code |
|---|---|---|
| P1 | Every reader gets the same bytes at a seq. Seqs rise, also past a restore. A kept cursor is served | Held |
| P2 | Commits chain, and are what their hosts sent, down to ops and blocks | Held |
| P3 | Nothing comes from a former host. Statuses are true and in order. A move or a new key has an `#identity` before its first commit | Held |
| P4 | The p99 of sound accounts, from when a commit was due to its first receipt on any node. It leaves out a kill of all and a restore, and 10 s after each | 1.11, 1.35 and 1.69 s. **2.19 s in f3** |
| P5 | Each connection gets exactly the events after its cursor, also on a follower. A cursor that a restore lost is refused | Held |
| Quotas | A rate slows and never thins. The cursor of `QuotaExceeded` skips nothing. A revoked key gets nothing new after 1 s, also past a restore | Held |
| Completeness | Accounts end at their hosts' heads and statuses. Each missing event, and each `#sync`, has a cause. Nothing goes out during a takedown, also past a restore | Held |
| JSON feeds | They have the feed's events, a filter gives exactly its part, and the second version gives a true copy | Held |
| Backfills | A fresh one and a resumed one end with the hosts' records | Held |
| Lookups | An answer was true at some moment between the event that was seen and its own arrival | Held in 47,431 answers. **A page can mix two moments**, as above |
| Recovery | No fault but the restore needs an operator, and the upgrade needs no stop | Held |

Another 32,934 lookups, or 41%, failed with `RecordsOwed` or `Unavailable`, which the promise allows.

### The causes

`test/record/causes.go` has them all. Each is decided from what hosts did and from when consumers had what, and never from the relay's logs or status.

| A missing event was | f1 | f2 | f3 | f4 |
|---|---|---|---|---|
| In flight at a move or a new key: no later commit of its host had reached a consumer | 147 | 272 | 411 | 610 |
| Overtaken by such a commit under 2 s before the change, as while it waits for a lookup | 0 | 0 | 4 | 48 |
| The first commit after a gap, for which the `#sync` stands | 229 | 247 | 324 | 855 |
| Not yet out at a takedown, or written during one | 35 | 54 | 69 | 16 |
| At the start of a chain that began without an earlier commit | 0 | 6 | 0 | 2 |
| Written after a move, with a break before its host's head had vouched for it | 0 | 0 | 0 | 0 |
| A host's `#identity` for a change that the relay announced itself | 0 | 0 | 0 | 0 |
| **Without a cause** | 0 | 0 | 0 | 0 |

The causes are narrow: of the 2.4 million events that came, 413 had one and so could have been lost unnoticed.

In four places the judge allows what the manual did not say in so many words, and [now does](#a-second-model-run-reading):

- At a chain's start, the `#sync` that "follows" takes the place of the next valid commit.
- The relay's own `#identity`, which has no handle, can replace the host's in under 5 s. That was seen where commits from before the change were waiting.
- An `#identity` that a host sent while the account was elsewhere can go out once the account has returned. That was seen once, in a simulation.
- The second version does not restate an account that its host had when it was added. A copy needs a backfill for those records.

## The runs

All were on one machine of 32 virtual cores, beside other work, with load averages of 50 to 160. The final runs shared 14 cores with other tests, and had their data on a disk. So the latencies are no measure of the relay. Rates are frames sent a second, and in the final runs the load was at most 0.5 s behind its schedule. Frames were smaller than the public network's 5 KB, to fit the disk and the cores.

| Run | Code | Faults | Rate | Frame | Frames sent | p99 | Verdict |
|---|---|---|---|---|---|---|---|
| f1 | Final | The upgrade, then all | 2,011 | 1.6 KB | 294,040 | 1.69 s | Held |
| f2 | Final | All | 6,010 | 1.6 KB | 771,916 | 1.11 s | Held |
| f3 | Final | The upgrade, then all | 6,011 | 1.6 KB | 1,035,891 | 2.19 s | **P4 missed**, by up to 4.2 s. The rest held. Not traced, and not repeated |
| f4 | Final | All, with dense troubles | 1,552 | 4.4 KB | 155,708 | 1.35 s | Held |
| a1 | e44f9df3 | All | 511 | 2.9 KB | 52,897 | 1.42 s | Failed: 2 commits with no cause |
| a2 to a4 | b1fb69c3 | 3 restores, a kill of all | 528 | 1.4 KB | 151,661 | | **No verdict**: the rig did not begin a refused backfill anew |
| a5 to a7 | b1fb69c3 | The same | 528 | 1.4 KB | 235,735 | 1.46 to 1.64 s | All failed: 12 events with no cause, 43 short restatements |
| u1 | 13201d18 | The upgrade, then all | 614 | 2.1 KB | 82,067 | 1.77 s | Failed: 3 commits and a `#sync` with no cause |
| a8 | 13201d18 | 2 restores, 6 others | 527 | 1.4 KB | 54,430 | 0.93 s | Held |
| p1 | 13201d18 | All | 6,012 | 2.1 KB | 1,075,637 | 4.29 s | **Failed: the find**, and P4. The JSON feeds were not judged to their end |
| b11 to b13 | 13201d18 | 3 restores, a kill | 794 | 1.2 KB | 271,488 | 0.92 to 1.20 s | Two held. One had 3 commits with no cause |
| p2 | 4e834425 | A restore, 5 others | 5,979 | 1.6 KB | 511,829 | 1.12 s | Failed: 3 short restatements |
| p3 | 4e834425 | A restore, 4 others | 6,010 | 2.2 KB | 450,777 | 1.24 s | Held |
| p4 | 32fa9356 | All | 4,578 | 2.1 KB | 985,428 | 57 s | Failed: it lost most of its cores midway, and the load fell 59 s behind. One last replay had not ended after 3 minutes, which was not traced. One short restatement |

The final code is that of 92fc0983. To repeat f2: `SEED=22 make record RECORD='-rate 6000 -accounts 20000 -hosts 100 -record-bytes 300 -trouble-one-in 300'`. The seed fixes the order of the faults, and not their timing.

### What the failed runs changed in the judge

The judge began stricter than the promises. Each change below followed a reading of accounts' stories: about 20, and not all. The failed runs were not judged again, since only their findings were kept. The final runs all had the same judge.

| Finding | What the stories showed | The change |
|---|---|---|
| A commit was missing at a move, though later ones of its host had come | A host's order is not kept across accounts. In b11, 871 commits of sound accounts came up to 0.85 s after later ones, and in a8 none. For a new account that is its lookup. For the three known accounts, each just after a restore, a lookup is a guess | A cause of its own, bounded by P4's 2 s |
| Commits were missing before a takedown | They were parked behind a gap when it came | That cause covers what had not yet gone out |
| A commit or a `#sync` had no cause at a chain's start | The first commit was refused, or swapped with the second | The cause at a chain's start |
| A commit was missing after a move and a restore | The restore had prolonged the wait for the host's head | Waits do not count an outage |
| A short restatement: the feed changed a record that had not come since the `sync` | Records come in instalments, the newest first, and under load seconds apart. A busy account had changed the rest by then. Every final copy that was read was right | A record is lacked only once an older one has come |
| A status was missing, or a lookup was stale | The judge had matched a status with an earlier or later one of the same name | Corrected |

With narrow links, one simulation had 10 more commits without a cause. Their account had moved, and changed its key while the stream was still 35 s short of its head. The judge knows no slow links, and was not changed for that.

### A second model-run reading

It set each excuse beside the manual and the relay's code, here and at ee316e5b. It ran nothing, and changed neither the judge nor a promise. It found no broken promise, but **four excuses are wider than the manual**:

| Excuse | Why it is too wide | What it could hide |
|---|---|---|
| A break before a new host's head | [The manual](../docs/accounts.md#after-a-move) allows it for a gap, a `#sync` and a short pause's status. The judge also excuses commits before a further move, a new key or a pause, which the manual says go out | *needless sync*, or the loss of stranded commits. No final run used it |
| Overtaken before a move or a new key | [The manual](../docs/limits.md#p2-exact-chains) allows it for a commit that waits for the directory. The judge asks for no such wait, so it also covers parked commits, which must go out. Its 2 s stretch over outages | A valid commit behind a `#sync`. It excused 52 in f3 and f4, which are not shown to have waited |
| A lookup after an `#account` that says active (92fc0983) | Any earlier active moment passes, even one before commits that consumers had | A stale answer after a reactivation. Lookups after commits are still strict |
| A page of two moments (92fc0983) | Every mixed page counts as the known issue, with or without an import | Another cause of mixed pages |

The first two cannot hide a silent loss, since chains and final heads are still checked. The rest hold:

| Excuse | Verdict | In ee316e5b |
|---|---|---|
| In flight at a move or a new key; the first commit after a gap | Allowed by [P2 and P3's limits](../docs/limits.md), and by [Gaps and moves](../docs/accounts.md#when-a-chain-breaks) | |
| Taken down, also for commits that had not yet gone out | Allowed: a takedown [relays no more commits](../docs/abuse.md). The judge does not ask for the `#identity` that is then owed | |
| A `#sync` at a chain's start takes the next commit's place | By design, and now in the manual, for swapped commits too. `relay` in `accounts/telling.go` does it [so that nothing is fetched](what-consumers-are-owed.md#one-rule) | The same |
| The relay's `#identity` replaces the host's | By design, and now in the manual. `judgeNotice` keeps it behind [stranded commits](stranded-commits.md), and only the unsigned handle is lost. The judge does not check that any were stranded. No final run used it | It came early too, but replaced the host's only in a takedown |
| An `#identity` from an absence goes out after the return | Within P3, since the directory names that host by then, and now in the manual. `judgeNotice` doubts only statuses. No entry was found that gives a reason | The same |
| The second version does not restate accounts that a host had when it was added | By design, and now in the manual: `Arrived` in `state/debts`, and [its reason](bugs/bug-known-01-head-of-the-copy.md) | The same |
| A record is lacked only once an older one has come | The first check was wrong: a piece [leaves out what a commit has since written](repository-entries.md), as the manual now says. Final copies are still compared exactly. Nothing checks that late records get `RecordsOwed` | Not compared |

Since 26ff34d2 a restore's outage begins at its backup, so P4 also leaves out the seconds of ordinary running between the two.

## Is the judge blind?

The short run in CI plants 36 kinds of fault in its own record, each five times, and requires each to be found under its own promise. They include a dropped commit, `#identity`, `#account` and create, a changed seq, a thinned feed, a skip at a follower and a stale lookup. Seeds 1 to 20 passed twice, before and after the last change of the code, in 35 to 88 s each on shared cores.

Planting in a record does not test the recording. So four faults were also planted in the relay, one at a time:

| Fault in the relay | The short run found |
|---|---|
| Lookups leave out the last 20 events | 1,053 stale lookups |
| `QuotaExceeded` names a cursor 3 too high | 3 skips |
| The relay sends no `#identity` of its own | 21 unannounced changes |
| A restatement leaves out a tenth of the records | 32 wrong copies and 53 wrong lookups |

One blind spot is known. A create that is dropped from a restatement goes unseen if the account is restated again or ends inactive, or if it was the oldest record and the feed later changes it. A page of two moments has no planted fault.

## Not judged

- The brief's scale: 30,000 hosts, 15 M accounts, 300 consumers, a 2 GB repository, and 40 readers six hours behind. Runs had up to 100 hosts and 20,000 accounts of at most 12 records, and their load lasted up to 260 s.
- An expired cursor, and that a slow consumer's end is explicit. `ConsumerTooSlow` was seen, and such readers skipped nothing.
- P4 in the worst 10 s, or for a consumer that must first notice that its edge is silent.
- Zones, a lone node, a bucket, two faults at once, power cuts on real disks, wrong clocks, and full or damaged disks.
- Hosts that reset, rewind, lag or lose their backlog, `did:web`, tombstones, and a directory that is down, far away or enforces its limit.
- Redaction, bans, limits on hosts, the budget for kept records and `lacking`, and the quotas on connections, replays and the bucket. Keys on a follower.
- Compression, shards, filters other than one collection, times as cursors, and whether a backfill in mid-run is as new as the feed.

## The earlier record

This is of the code up to 18bdc42b. Its names for runs are its own.

A model-run check, which wrote none of the release's changes, recorded what hosts sent and what consumers got while nodes failed. Each node was the unchanged program, as a process in a network of its own. The 48 hosts, the directory and the consumers were a rig's, which is not in this repository. Up to five runs shared four cores, so rates were low and no latency was judged.

**No run showed a lost or changed seq, a broken chain, a forged or foreign commit, a false status, a silent skip, an account short of its head, or a takedown that a restore had lost.** One backfill ended wrong, and one default stopped the keeping of records. Valid commits were missing behind a `#sync` or an inactive status, and after moves more of them than with ee316e5b.

### Finds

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

### The promises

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

### The runs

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

#### Missing commits after moves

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

#### What else was flagged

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

### The checker

It was the one used on ee316e5b, with these added:

- A plan must cover what a live consumer had when it was asked for. ee316e5b failed that for 12 of 20 plans and 13 of 22, and this release for none.
- Four busy accounts are taken down after each backup. Every node must call them inactive after the restore, and none of their commits may go out until the takedown is lifted. No fault was planted for this check.
- Rolls and roll-backs, and `adopt-archive` when a redaction asks for it.
- In k2, no more accounts may be wrong than `lacking` counts. Which ones it counts was not checked.

Each run planted about 20 faults in its own record. In r3 a dropped commit and a needless `#sync` were missed, probably since the excuses for a restore covered the chosen commit. So "All" is weak in runs with restores. In k1 a backfill that lacked an account was missed, and in one run of ee316e5b a dropped create.

### Not judged

- P4, and the brief's scale: 30,000 hosts, 6,000 commits a second, a 2 GB repository, and 40 readers six hours behind.
- Zones, a lone node under load, wrong clocks, full disks and damaged or lost files.
- Rulings of a moved relay, a copy or a trial. No restore asked about any.
- Whether erased bytes have left the disks and the bucket. Only replays were checked.
- The expiry of files that a backup names, and a restore after a purge.
- A host that cuts every replay, a directory with no change feed or audit logs, and its real rate limit.
- The reference software, the dashboard, and every commit after 18bdc42b, but for k3.
