# The last checks before release 0.8

A model-run check that had written none of it read the last changes of behaviour, and staged what they seemed to overlook. It also compared the promises and the tests with those of ee316e5b, and tried the newest features. Runs were in virtual time unless real processes are named. A find had to repeat, and to pass without its trigger.

## Finds

| Change | What happened | Outcome |
|---|---|---|
| [Backfills across a restore](bugs/bug-a-resumed-backfill-after-a-restore.md) | A quiet relay's tip was raised to the time of the restore. With a clock that was 4 to 50 s fast then, and no host to correct it, later events were dated below that tip. A new app lacked 1 to 8 of 11 records, with no error. The first staging passed, since its host's date had corrected the clock | Fixed: events are dated after the restore |
| Commits behind a dead branch | A late commit of the dead branch made the live one look abandoned, and four valid commits became a `#sync` at a pause (seed 32007506 of `test/dst/accounts`) | Fixed before it landed: a branch lives if the last commit of the stream builds on it |
| An older rule of resyncs | With no answer from the host, the release of the parked commits ended the account's check, though a takedown had dropped a later one (seed 31007035). The real program was then behind for three minutes, until it fetched the account's records, which that simulation does not model | Fixed |
| The manual | It said that `finish-restore` also gives up missing files of kept records. It only warns of them, so a later `redact` waited, and named `skip-lost` | The manual now says so |
| The accounts' oracle | Its new excuse, for a new host's older tree, read the relay's own state | It now goes by what the consumer got |

Three sets of new seeds of `test/dst/accounts` were run as those changes grew: 3 of 5,000 failed, then 6 of 7,000, and 6 of 7,000 on the last form. Those last six fail without the changes too (33002503, 33004539, 33006253, 33007478, 33009315 and 33009645). In each, a valid commit is passed over, which is the known issue *needless sync*. Two of them have no move.

## What held

| Subject | Staged |
|---|---|
| Lookups and plans by account | 54 seeds of 30 steps, 12 of them on three nodes, about half beside a follower, and about a third with a bucket. The steps were gaps, pauses, `#sync`, failing exports, takedowns, redactions, power cuts, a deleted index, changed collections and lost kept files, and on one node restores and leaps of two hours. Readers asked throughout. No answer was older than the feed, short without saying so, or of an account that was taken down. In 42 seeds all faults were then mended, and every lookup came back |
| Backfills that are cut and resumed, with the fix above | 120 more such seeds on one node. After each step an app began, by collection or by account, and half of them were cut at a random row. 116 seeds reached their end, where each of the 1,173 apps that had not been refused had exactly the hosts' records. One seed met the `redact` above, and three a fault of the staging |
| Lookups after an upgrade | Eight runs of the real ee316e5b with 40 accounts, some with a lost file, a widening, or a restore of its backup. No answer was wrong, and all came back in the end. Until then about two in three were refusals, so this shows less than its size suggests. No test had covered it: `TestLookupsGiveWhatTheLastReleaseKept` now does |
| A private relay through a restore | Real processes: one node and three, with a bucket and without, from a backup of version 7 and of 8. Requests with no key and with a revoked one came every 10 ms during the start, and none was answered. The keys, the token and the audit were back |
| Commits behind a gap and a dead branch, before a pause or a deletion | 180 random stories. Before the change 61 ended short of the host's last commit, and after it none. In 18 a dead branch that sorts above went out last, and in 16 before: the relay gets the same input when the lower commit is only late |
| The bound on reads that an edge repeats | An edge behind links of 1 MB/s got 24 MB, and a node was then paused. In six seeds it had every commit after 5.6 to 5.8 s, and 5.5 to 5.8 s without the bound. That is mostly the rest after its demotion, and nothing shows that the bound was reached, so this shows little |
| Renames | The CBOR and JSON keys of every struct, and the names of the calls between nodes, were compared by a script. Only structs that stay within a process differ |

These were only read, and nothing was found: a host's charge for the disk in its batches, the removal of a spent snapshot, the warning of backups before an erasure, and the code of followers and of the admission. Roles got no new staging.

## Promises and limits since ee316e5b

No promise has vanished. Four weakenings were known: P4 on slow nodes, the ten minutes of a warm start under P1, and [two tests of the window](replaced-tests.md#the-window-shedding-and-overloaded-readers). These are the others:

| What | Verdict |
|---|---|
| `scenarios/refetch.yaml` begins its gap at 60 s, and allows 128 MB of growth and 1,300 MB in all | It is the better test of the fetch. But the relay did not change: from the old baseline it grows by about 360 MB, where 256 were allowed |
| A moved account's 15 s hold only at a host that answers within 20 ms | The rest is a known issue, with a test |
| After a restore, no earlier cursor goes on with a backfill. Nor does that of a later first backfill that was cut, unless it comes with its tip | The price of the fix above. Two tests are reversed for it |
| `TestRecordsFollowEachSync` waives two counts on real processes once a node was demoted | The waiver was off in three runs of three, and never applies in virtual time |
| The list of missed goals had lost the directories that are far or take no date, whose pages are not trusted | The row is back. Its test allows 3 and 8 s |

## Second readings

| Subject | Verdict |
|---|---|
| The tests of `edge/pace/shed.go` | Each rule has a case with an exact time or count. That a replay near the head is not shed went with the old rule, on purpose |
| `sequencer/listingpace.go` | No fault. Its pause lies within the repairer's turn for calls to the leader, so on a first day it also delays that node's other sweeps. That was read, and not measured |
| `TestDefaultLimitsSparePrivateAddressesAndKeys` | Stricter: the same five counts, and keys |
| The two tests of `linkflate` | As strict for frames, at 101% of the library's size, and they now cover records. Frames have 1,000 mangled messages in place of 2,000, and the longest context is 75 messages in place of all 150. The test of the window still passes the cut of the history |
| The tests that were changed to outlast a stall | As strict. One form allowed any three rounds of turns at the sockets, and now allows another only if the holder has taken its socket back |

## The cases of earlier finds

All ran on 1e3364c2, on a machine with a load average of about 100. Those that had held before and did not now were run again on the code of 55c621fe. The fixes between those two commits did not get the other cases.

| | Held at first | After the second run | Did not hold, as before |
|---|---|---|---|
| Finds | 154 of 166 | 159 | feeds/04, known/06, ops/05, ops/09, ops/11, user/06, user/07 |
| Older bugs | 165 of 176 | 169 | K21, K46, two of a first seq that falls, the eighth caveat, a takedown before a move, half an upgrade that is taken back |

- Four cases had lacked the reference servers' modules, by a mistake in setting them up.
- Three run the manual's sample that copies from the hosts, which had moved to another page. It is back.
- `ALostZoneFillsTheOthers` did not reach its end, and `drain-leader` had two nodes declared down in its sixth try. Both held the second time. That the load caused both is a guess.

## Strangers

The thirteen scenarios ran on the code of 55c621fe, three at a time on four cores each, beside the soak and on its disk. Eight were clean. Five failed on latency alone, with a worst p99 of 261 to 416 ms against a limit of 250. Run one at a time on 14 cores, three of those were clean, at 30 to 42 ms.

The other two failed again, at 410 and 563 ms. So they ran in turn with ee316e5b, side by side on seven cores each:

| Worst p99, ms | ee316e5b | Now |
|---|---|---|
| `hang-ups` | **2,074**, **630**, 234 | **1,222**, **302**, 232 |
| `invented-hosts` | **2,125**, **1,638**, 198 | **582**, 211, 185 |

Both programs got quicker with each pair, so the machine decided more than they did. No run was on a quiet machine.
