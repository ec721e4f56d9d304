# The independent check

## The problem

The simulator's checker grew up with the relay, and may share its blind spots. So a model that wrote none of the relay listed the documents' promises and built a second recorder and judge.
It has its own hosts, directory and consumers, uses indigo's verifier, and is not in this repository. Its author also fixed finding 2 below. Another model, which wrote none of the relay, repeated the check after the last fixes.

## What it checks

There are 27 checks, on both feeds: P1 to P5, completeness, needless `#sync`, filters, shards, compression, errors and close codes, redaction, and erasure by a search of disks and bucket.
At each commit below, all 36 doctored records were caught, and every check caught one.

The 14 scenarios kill, pause, cut off and slow nodes; wipe, fill and put back disks; stop the bucket and the directory; restore from backups; and upgrade from 33520e3.
Each had one 4-core AMD EPYC VM, with 20 hosts, 1,500 accounts and 300 commits/s of 4 KB of blocks, for one to two minutes. The load is random, with no seed.
A further run had three 2-core machines under TLS, with a partition of the leader and power cuts of one node and of all. The first of these had no partition.

It does not check the target's scale or its 100 ms, `--memory`, strangers' limits, slow disks, a consumer that slips behind, hosts that reset or rewind, tombstones, `--directory-outage=flow` or `maxMessageSizeBytes`.

## Every run of the repeat

| Commit | Scenarios passed | Failed | Three machines |
|---|---|---|---|
| 6b2c2e0 | 12 of 14 | `slow` (5), `bucket` (6) | passed, p99 0.77 s |
| 2f42128 | 11 of 14 | `slow` (5), `backup` and `backup-redact` (the checker, see below) | passed, 0.62 s |
| 5952f55 | 12 of 14 | `slow` (5), `faults` (6) | passed, 0.77 s |
| 5952f55, `slow` again | 5 of 5, and 3 of 3 with the follower slowed second | | |
| 9d33955 | 12 of 14 | `bucket` and `faults` (6) | passed, 0.63 s |
| 9d33955, `slow` again | 4 of 5, and 4 of 5 with the follower slowed second | one by (6), one by (5) | |

The 25 runs at 9d33955 sent 490,967 events and judged 20.7 million messages on 24,175 connections. Only erasure and latency failed.

## Findings

| | What happened | State |
|---|---|---|
| 1 | A redacted account's new commits pass through the extents | Documented |
| 2 | After a backup was put back, a time cursor among the lost events went on with no error | Fixed |
| 3 | A backup from before a redaction named deleted objects, so most of the window was unreadable | Fixed |
| 4 | One replay was closed with 1011, 0.7 s after a backup was put back | Documented, and not seen in the repeat |
| 5 | Each demotion slowed the next for 30 s, so a node slowed 22 s after another broke P4 | Fixed |
| 6 | When a host moves to another node, its redacted account's earlier commits are read and stored again, even after the erasure has ended. None was served | Documented, **not fixed**. The check is unchanged, and fails |
| 7 | With `--sweep-interval 10s`, a lost last commit was repaired after a median of about 60 s, and at worst 119 s | The promise was reworded |

In finding 5, the leader's case had a p99 of 2.5 and 2.6 s. The first fix gave 1.5 to 2.03 s, because the leader's verdict on itself was not committed and its successor's count was still slowed.
The second gave 1.2 to 1.6 s in six runs. A follower that is slowed second still gave 1.6 to 2.1 s.
The third, b3f56c5, excuses an idle node only while the earlier one is still demoted. Its author ran the same checker on one machine: 1.2 to 1.5 s in four runs with the follower second, and 0.7 to 1.3 s in three with the leader second. The other scenarios were not repeated on it.

## Faults of the checker

- `slow` once had its stalled consumers on the demoted node, which rightly closes them. They are now on a node that is never slowed, and must get `ConsumerTooSlow`.
- `backup` took connections that saw their end 1 ms after the put-back for connections to the new process. The judge was corrected and the change reviewed, and the same record then passed.
- `backup-redact` can pass 2 s, since its consumers share an address and so wait 5 s for a repeated `OutdatedCursor`, as documented. The check is unchanged.

The judge accepts a notice in place of the error for a time cursor in whole milliseconds, as P5 allows. The cost is that one resuming cursor in a thousand is such a time by chance.

## The check of the final code

A third model wrote a new recorder and judge, again outside this repository: 34 scenarios on one node and on three, with 11 kinds of feed. It caught all 46 doctored records. At 73a679f all 34 passed, over 399,968 events and 8.6 M messages, and so did nine repeats. Its earlier runs found these, none a wrong answer:

| What happened | Cause | Fix |
|---|---|---|
| After a key rotation, a valid commit became a `#sync` if events with the old key followed it | A later commit that verified with the cached key "disproved" it before anyone had been asked | It is disproved only after a lookup, or while the directory gives no answer |
| The same, with a polled directory | A lookup was answered from the feed's last word, which could be 700 ms old | That answer waits for a round trip. It costs a new account one more, which was not timed |
| One voter's full disk and another's restart stopped the feed | [The first answered no probes](snapshots.md#a-voter-with-a-full-disk-answered-nobody) | It answers at once |
| Killing a replacement within 100 ms of its getting a seat stopped the feed until `skip-recovery` | The dead voter still had a seat too, and two of four are no quorum | The dead one leaves first, once its successor has caught up |

Its data lay in memory, so it has no power cuts or slow disks. Nor has it a bucket, five voters, upgrades or scale. Two restarts of all nodes took 12 to 14 s, with handshakes that timed out, perhaps in its own proxy.
It corrected itself for indigo, which refuses 21 of 1.44 M honest commits with no relay involved, and for the documented delay of a repeated cursor. Nobody else reviewed those corrections.

## A longer sweep of the deterministic simulation

3,900 more seeds were run around these fixes, of which 600 with the real planners. Three failed an audit at the end, and are left as they are.

- Twice, a log was larger than its bound. A file that holds replaced entries is kept, with all after it, until the log has passed those entries' indexes.
- Once, an extent with three whole copies still listed a fourth on a lost node.

## A record with repository entries

A model-run review that had written none of the relay recorded real processes under load, on three cores of a busy machine. The first three runs had 48 hosts and about 3,000 accounts, at 250 commits/s, with gaps, rewinds, forgeries, moves, new keys and operators' commands.

| Commit | Nodes, and faults | Events | Result |
|---|---|---:|---|
| Just before the review's fixes | 3; kills, pauses, partitions, an empty disk, the directory away | 72,950 | Clean, but for the new notices of a halt, which the recorder did not know. No app |
| c87a551a | 3, and a failing bucket; also power cuts that lose unsynced writes, hung and full disks, wrong clocks | 88,910 | Clean, but one account of 3,064 was wrong in both apps |
| c87a551a | 5; kills, partitions, empty disks, two restores | 55,084 | Clean, but one account of 2,846 was wrong in the app that replayed |
| c87a551a | 3, with two reference PDSes and 12 accounts; 12 pauses, 12 kills, 4 empty disks, 4 kills of all (`test/interop/faults_test.go`) | 2,462 | Clean |
| 951d4d05 | As the second, for 200 s of its 300 | 61,724 | Clean, with both apps |

Both wrong accounts lacked one record and had had no `sync`, on a host that had lost part of its stream. A new account with a gap before its first commit shows the same when staged, and [that is fixed](repository-entries.md#what-a-model-run-review-found). Only the last run came after that fix. Timing differs from run to run, so it need not have met the case.

| Promise | Verdict |
|---|---|
| P1: the same event at each seq, on every node and in every replay; seqs rise | Held |
| P2: chains, and nothing forged | Held |
| P3: the old host is refused | Held |
| P4 | Held at this small load: p99 was 0.88 and 0.85 s in the first two runs, outside total outages |
| P5 | No live reader was skipped. Expired cursors and slow consumers were not tried |
| Completeness: every account at its head, and no needless `#sync` | Held |
| An app ends with a true copy | Broken twice, as above; held in the last run |
| Zones, upgrades, and the full scale | Not tried |

The reference PDS took only about 15 commits/s there, and was not in the same run as the other hosts.

## A record with zones, backfill and the reference PDS

Another model-run review, which had written none of the relay, extended that recorder. Each node is a real process in its own network namespace, and all but a lone one are in three zones, with `--keep-records all`.
The 48 hosts and 2,600 to 3,100 accounts have the troubles above, and **two reference PDSes are in the same run**, with 14 accounts that move, change keys, rewind and pause.
The load is 250 commits/s unless the table says otherwise, and about 15 more from the reference PDSes. It ran on four to eight cores of a shared machine.

Faults of *zones* are kills, pauses, cuts of three kinds, and empty and old disks, of the leader's zone over half the time. Each lasts until every healthy host has had a new commit relayed.
Faults of *nodes* are kills, pauses, empty and old disks, partial cuts, two nodes or all at once, and the directory away.
Faults of *power* lose unsynced writes, in a zone or everywhere. With three nodes they come with hung, dead, old and empty disks, wrong clocks, a failing bucket, and short cuts on top of the other faults.

| Run | Commit | Nodes; faults | Events | Verdict | p99 | Recorder's stalls |
|---:|---|---|---:|---|---:|---:|
| 1 | 86f02ec9 | 3; 4 of zones | 22,121 | Clean | 0.98 s | 2 |
| 2 | 86f02ec9 | 6; 36 of zones and nodes | 94,315 | **Failed**: A, and the judge's error | 1.31 s | 28 |
| 3 | 1165d25c | 3; 19 of power | 77,506 | Clean but for latency, and starved | **2.36 s** | 46 |
| 4 | 43e2a170 | 6 with split roles, a polled directory, a window of 100 s and slow exports; 31 of zones and nodes | 85,611 | **Failed**: B, and no backfill was served | 0.95 s | 5 |
| 5 | 1eb8454f | As 4 with quick exports; 30 | 83,355 | Clean. Its feed was never silent for a window, so it cannot show B | 0.90 s | 0 |
| 6 | d172b44e | 3 at 1,200 commits/s; 9 of zones and of all nodes | 94,187 | Clean | 0.88 s | 2 |
| 7 | d172b44e | 1; 17, six of power | 50,739 | Clean | 0.76 s | 7 |
| 8 | 5bd92e85 | As 2; 37 | 94,999 | Clean | 0.90 s | 5 |
| 9 | 5d2437f4 | As 3; 19 | 75,554 | Clean but for latency, and starved | **4.26 s** | 6 |
| 10 | 44b72c40 | As 2 for half as long, after one more fix; 20 | 51,419 | Clean | 0.88 s | 0 |

The p99 is over a whole run, of faultless accounts on faultless hosts (194 to 3,496 commits), outside outages of two nodes, of all, or of the directory. A stall is a wake-up of the recorder over 100 ms late.
Only runs 5 and 10 had none. Run 8's worst was 154 ms, and its slowest commit took 1.46 s.
Runs 3 and 9 missed 2 s, and the cause was not traced. The machine's load was 60 and 90 on 32 cores, and a short cut can part the only two nodes that are up.
Four starts before run 1 ended with no verdict, since the recorder had set up the reference PDS wrongly.

| Promise | What is checked | In run 8 |
|---|---|---|
| P1 | Each node's live reader, replays during the faults, and each node's whole replay equal the first reader's frames | Held |
| P2, P3 | Chains; each commit was made by its account, sent by its host of the time, and has the blocks and ops that were sent | Held, with 203 forgeries, 276 moves and over 150 new keys |
| P5 | A reader that stalls for 36 s gets no gap. In runs 4 and 5, an expired cursor gets its error on all three feeds | Held. 12 got `ConsumerTooSlow`. The judge does not ask why 36 others were cut, while nodes were being killed |
| Completeness | Every account ends at its head, and a faultless one loses no commit and gets no `#sync` | Held |
| Zones | Once the status says that a loss would be survived, the feed goes on during it | Held, 14 times |
| A true copy | Live and replaying apps of the second version end with the hosts' exports | Held, over 205,111 messages |
| Subjects and narrow replays | Filtered readers, on all three feeds, get what the judge's own filter takes from the unfiltered record | Held |
| Backfill | Plans and blocks from random nodes, fresh and resumed, plus the feed after the tip, give a true copy. None has a record that was gone 5 s before | Held, 49 times |
| Lists | Pages from random nodes, and saved cursors, miss nobody. `listRepos` repeats nobody | Held, 160 times |
| Erasure | No later reader gets the records. A marker in each is in no file or object, even inside zstd frames | Held: 62 to 188 files before, and none after, for three accounts |

After each run, up to 22 errors are planted in its record, one at a time, and the check that is meant for each must fail. All were caught, in every run. The checks that judge during the run have none: zones, expired cursors, and narrow replays outside the second version.

It does not check scale, TLS, upgrades, restores, slow links, compression, `did:web`, or files that have no name. Frames are smaller than the network's.

### What it found

- **A. `listReposByCollection` left out an account that always had a record.** A page reads the rows up to its tip, but applies deletes up to the present. So an account that swapped its only record for another during the last page had neither. Fixed in 921394d9, with a test that failed before.
  The last page now also reads the creates after its tip, dead or not. Scanning again until the tip stands still might never end on a slow node.
- **B. A needless `OutdatedCursor`. Fixed (Q1).** An entry takes seqs that the whole feed does not show. If one is the last thing in the log and expires, the newest cursor of that feed is below `Trimmed`. Staged, it shows after a gap and not without one.
  It needs a relay that is silent for a whole window. The state now keeps each run of pieces that ends the log at a tick, which is at most one row a tick, and a cursor within the last expired run goes on. Keeping only the newest run would fail a consumer that returns just after the next entry.

### Faults of the recorder

- In run 2 the judge refused 15 rows and 3 listings that were *ahead* of the feed: the import had fetched records whose commits the host's stream had left out or was yet to bring. Nothing promises otherwise. It now accepts those if the host wrote them, and still refuses what is deleted or inactive. Nobody else reviewed that correction.
- In run 4 exports took up to 4 s, two at a time from a host, so the first import outlasted the run. Backfills rightly got 503, which the judge counts as a failure. Its wait for them made the silence that showed B.

### What is left

The latency of run 9 on a quiet machine. An erasure's command took up to 3.4 minutes under these faults, where the manual says a minute or two.

## A record with returns, after this round's fixes

A model-run review that had written none of the relay built the check again, from the same first recorder and outside this repository. Each node is a real process in its own network namespace, with `--keep-records all`. Unless the table says otherwise, six are in three zones and take 250 commits/s, of 1.8 KB on average, from 48 hosts and about 3,000 accounts.

- **Accounts** have the troubles above, and make round trips. The former host writes meanwhile, and sends that at once or only after the return. Some new accounts do so before their first lookup. The directory serves audit logs. 120 accounts are older than the relay, and about half of those never write.
- **Faults** are those above, of zones, nodes and power, and from run 6 on a zone that receives only 1 Mbit/s a node. *Reference* adds two reference PDSes, whose 14 accounts also move back and forth.
- **Clients** follow all three feeds, with and without filters, replay from random cursors, and run `driftwood backfill`, fresh and resumed. From run 6 on, some connections use deflate or zstd.

| Promise | What is checked |
|---|---|
| P1 | Every reader and replay, on each node, has the first reader's bytes at each position, and positions rise |
| P2, P3 | Chains and revs. Each commit was made by its account, was sent by its host, has the blocks and ops that were sent, and is not from an absence |
| P4 | The p99 of faultless accounts on faultless hosts, outside outages of two nodes, of all, or of the directory |
| P5 | No reader has a gap or a needless error. One that stalls for 36 s reaches the end or gets `ConsumerTooSlow`. Future and expired cursors are refused |
| Completeness | Every account ends at its head, and is listed so. A faultless one loses no commit or notice, and gets no `#sync` |
| Zones | Once the status says that a loss would be survived, every healthy host is relayed during it |
| The records feeds | Each op of the whole feed comes once, with the record that was written |
| Filters | Collections, DIDs, subjects, kinds and shards give what the judge's own filter takes from the unfiltered record |
| A true copy | A live app, each backfill with the feed after its tip, and an app that only resumes backfills all end with the hosts' records. No backfill has a record that was gone 5 s before |
| Moderation | Nothing passes a confirmed ban or takedown, and no later reader of the whole feed gets a redacted event |

After each run up to 36 errors are planted in the record, one at a time, and the check that is meant for each must find it. Each has been caught, and the four misses are in the table.
Runs 1 to 16 shared four cores of a busy machine, often with each other, so their latencies say little.

| Run | Commit | Setting | Faults | Events | Verdict | p99 |
|---:|---|---|---:|---:|---|---:|
| 1 | 44b7371c | | 8 | 24,247 | Clean. One planted error was found by another check than its own | 0.74 s |
| 2 | 44b7371c | Power, a failing bucket, 23 redactions | 31 | 88,423 | Clean | 0.85 s |
| 3, 4 | 44b7371c | Reference | | | None: the recorder had set the PDS up wrongly | |
| 5 | 44b7371c | Reference | 10 | 33,198 | Clean | 1.04 s |
| 6 | 5447d6d6 | Split roles, a polled directory, a bucket, a window of 100 s | 26 | 72,125 | Clean | 1.17 s |
| 7 | a601fd19 | A control from before [AC5's mend](first-lookups.md); 3 nodes | 0 | 23,930 | **Failed, as it should**: 37 strays, 18 wrong copies | 0.72 s |
| 8 | 5447d6d6 | Power, reference, mostly moves, short cuts on top | 19 | 76,744 | **Failed**: A. That also hid two planted errors | 0.85 s |
| 9 | 71b1c090 | 3 nodes at 1,200 commits/s; power, a bucket | 12 | 212,539 | **Missed P4**, and otherwise clean. One planted error was missed: B | **2.06 s** |
| 10 | 71b1c090 | A staged: old disks and power cuts | 9 | | **Failed**: A, and was stopped | |
| 11 | 71b1c090 | As 10, with the old disks synced | 11 | 26,487 | Clean, but for B | 0.70 s |
| 12 | 71b1c090 | Empty disks and power cuts | 13 | 26,558 | Clean, but for B | 0.73 s |
| 13 | 2a0da1a5 | One node; power | 22 | 39,716 | **Failed**: C | **6.58 s** |
| 14 | 2a0da1a5 | As 8 | 25 | 78,487 | Clean | 0.93 s |
| 15 | 2a0da1a5 | As 13. Only 54 commits count for the p99 | 22 | 39,474 | Clean | 0.61 s |
| 16 | 2a0da1a5 | Power, a bucket, reference, redactions, exports of up to 1 s | 28 | 65,317 | Clean | 1.04 s |
| 17 | a8509331 | Power, a bucket, reference, 23 redactions; 6 cores | 39 | 97,617 | Clean | 0.81 s |
| 18 | a8509331 | As 9, on 6 cores | 13 | 149,757 | Clean | 0.72 s |
| 19 | a8509331 | As 6, on 4 cores | 27 | 72,087 | Clean | 1.10 s |
| 20 | dade2f9a | As 8, on 5 cores | 25 | 80,120 | Clean | 0.69 s |
| 21 | dade2f9a | 1,200 commits/s; power, a bucket; 11 cores | 26 | 218,161 | Clean | 0.76 s |

Runs 17 to 21 came after the last fixes, and their two commits differ only in a test under `internal`. They judged 23.2 M messages and 168 backfills through 77 losses of a zone, with 1,825 strays from round trips. All 165 planted errors were caught, and another 20 backfills did not finish.
Other work ran on the machine then too. The recorder woke over 100 ms late twice, in run 17. Run 18 has run 9's seed and cores that no other run shared, which suggests that run 9 was starved. That miss was not traced.

- **A. Two nodes did not start after a power cut, by the recorder's fault.** It had put back copies of their folders without syncing them, so the cut emptied files that the relay had never written. The nodes refused the damaged state and said what to do, and the other four went on. Run 10 repeats that, and run 11 passes with a sync.
- **B. With kept records, a faultless new account gets a `sync` and its records again in the second version.** That is meant: once the import has caught up, whoever arrives owes its records. The copies were right, and the whole feed has no `#sync` for it. The manual did not say so, and now does. Runs 11 and 12 reported these on purpose, 38 and 34 times. The others allow any `sync` in that version that leaves a true copy.
  The error of run 9 had probably been planted in such a repeat, which the first version lacks. It now goes where both have the message.
- **C. The judge counted a lone node's power cut as a fault that the feed must outlast.** It now counts as an outage of all. Nobody else reviewed these corrections.

It does not check scale, TLS, upgrades, restores, `did:web`, hosts with wrong clocks, `listReposByCollection`, or that an erasure has left the disks. It has no delayed or lossy links, since the kernel had no `netem`.
A backfill that ends with an error during the faults, or takes over 25 s, is counted and not judged. At the end every node must serve one.
