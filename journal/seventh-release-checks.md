# Checks of the seventh release

All are model-run, on the real program, on 2027-01-09. They shared one busy machine, so none judges latency.

## Of 1879d136

| Part | New bugs | What held |
|---|---|---|
| A record of clients | 5 | Soaks under faults at 1,000 and 2,000 commits/s, purges, lost events on each feed, seven restores. It judged 84 of 266 promises, and no zones or stock JavaScript clients |
| The core | 10 | Over 200 steps of growing, shrinking and old disks; 61 sets of cut or slow links |
| The operator's tools | 12 | Certificates, damaged backups, kept files under faults of disks and the bucket |

## Of the fixes

Each took about half an hour. Most finds were caused by a fix whose own case held.

| Fixes of | Finds | Left open |
|---|---|---|
| The edge | 7 | None. It also showed that feeds/04 is fixed only in part |
| Consensus | 3 | None |
| The stores | 6 | None. A deadlock of new leaders, which it saw once, was traced through the guards of earlier fixes |
| Accounts' chains | 9 | A break after a move, a withheld deletion, an early activation, chains/12 |
| Kept records | 10 | f-records/05, backfill/03. The worst, now mended, let a revoked key sign records |
| Hosts and the directory | 7 | chains/11 for one kind of host, and waits at a directory that fails often |
| Health, early replays and other stops | 1 | None. It ran the cases, and hardly any variations |

Most mends of these finds were tried again only by the check that had found them, and the last of each by nobody else. No check tried the fixes of raft/01, V19, V20 and K47.

## What is weaker than before

- The accounts' oracle is stricter in most ways, but its excuse `unplaced` is wider than the one that it replaced, and covers the open bug "a break after a move". Seven tests were judged weaker for the same reason. Their old demands are now a test that is expected to fail.
- For that bug, two soaks that demand every commit fail for one or two accounts. 1879d136 passed its one run of the first.
- `scenarios/migrations.yaml`, once each on the same busy machine: 1879d136 was clean, with a worst p99 of 0.84 s. This tree delivered nothing in many seconds of the load, and 3,756 events or heads were still missing when the run was stopped, nearly two minutes after the load. The waits fit the new fence at 220 operations a second. Why the accounts then come so slowly is not traced.
- Judged narrower: `TestARevFromTheFutureBringsNoDroppedBacklogBack`, `fill` in the restore's tests of room, and the replacement of `TestARestartNeedsNoBucket`.
- Three seeds in 1,000 of that oracle fail. They are not all traced.

## The cases

Of the 176 guards of earlier fixes, 170 hold, and the same six do not as at 1879d136.

Of the 152 cases that first showed these bugs, 147 held in one full run and 146 in a later one, in which one of known/01 showed. feeds/04 and known/06 are open, and raft/06, user/06 and user/07 follow recipes that were corrected.

Not run: the other long scenarios, `make strangers`, and any timing against 1879d136.

# The second checks

Again model-run on one busy machine. Those of the whole system ran on 0d35a71a.

| Part | New bugs | Not tried |
|---|---|---|
| A record of clients, at up to 1,100 commits/s. It judged 142 of 235 promises, 58 of them in part | 3 | Power cuts |
| The core and the operator's tools | 9 | Full disks, wrong clocks |
| Clients and the reference PDS | 8 | A stock archive client, since none could be installed |

| Fixes of | Finds | Not tried |
|---|---|---|
| Accounts' chains | 10, eight of them caused by the fix, and 4 in its mends | The mends on a cluster, and for `did:web` |
| Rulings, starts and restores | 7, and 2 in their mends | Live twins, reads that hang |
| The fence and hosts' streams | 7, and 1 in the limit on accounts, whose fix was undone | A half-upgraded cluster |
| Kept records | 6 | Buckets, a half-upgraded cluster, faults under load |
| Demotions | None | Slow and cut links. The backlog's budget was not tried on real processes |

Nobody but their authors has read the last forms of C3's test, of the oracle's excuse `unnamed`, and of some of the restore's tests.

The tests of accounts and faults passed with the directory's default limit too, at their first run, and CI now runs them both ways (V64).

Two failures of CI came with a load average of 80 to 200 on 32 cores. `faults/kill-all` had a p99 of 2.04 s before its first fault, with the generator itself 450 ms late. `make upgrade` as a whole passed `go test`'s default of ten minutes, with no test older than 34 s. It takes eight on less busy cores, so it now has the 30 of `make regress`.

# The third checks

Model-run on 5e9c0d80, and shorter than the others.

| Part | New bugs | Not tried |
|---|---|---|
| A record of clients through power cuts, full disks, clocks 30 days off, restores and the upgrade | A forgotten skip | Over 1,050 commits/s. Many promises are unjudged |
| The operator's tools | Withheld commits | Certificates, the import from indigo, growing |
| The core, as the feeds see it | New hosts' turns | Delay on links, unlike memory, spare edges, `tap` |

The record also found that a repeated `consumers unban` gets `NotFound`. That stays, since an address within a banned range must not be called unbanned.

At 083da867, 147 of the 152 cases held, with the same five exceptions. Of the 176 guards 169 held. The new exception is H3's `K46`, which ran beside CI on overloaded cores and was not run again.

`faults/failover` had a worst p99 of 2.4 s in that run of CI, when the leader's outgoing links were cut. That was not traced. Eight runs at once, on four cores each, gave 1.24 to 1.42 s for 0e9556fe and 1.26 to 1.43 s for 083da867, which still had gRPC. `TestEdgesCompressEachBlockOnceBetweenThem` failed once on busy cores, and did not again.

A second reader judged three earlier changes less strict: C3's test, whose victim is never a voter; the oracle's excuse `unnamed`; and the test of a commit from before a departure. The oracle has also gained the excuse `datedAway`, for about 1,100 of 484,000 commits, and its seed 301 failed. All but C3's test have [since been mended](replaced-tests.md#commits-from-before-a-departure).

# The fourth checks

Model-run on c76ad0eb for an hour, and then on each fix. [The runs](seventh-release-runs.md) have the long scenarios and the cost.

| Part | New bugs | Not tried |
|---|---|---|
| A record of clients: 2.6 M events, 305 faults and six rolling upgrades, at up to 5,576 commits/s | Stranded commits. No delivered event was lost, changed or reordered | 147 of 266 promises are unjudged |
| The core | 4: lost voters, a restore in a new folder, and two with hung reads | Zones, hung writes |
| Clients | 6, in backfills, listings and late imports | Hourly purges, buckets |
| The operator's tools | 6, three of them losses of kept records that earlier fixes had caused | Hosts from a real indigo; the recipes for clocks, twins and full disks |

| Fixes | Bugs found in them or beside them | Then, in their mends |
|---|---|---|
| Hosts' streams | 9, three of them new | 3, all new, and 2 in the mends of those |
| Restores and rivals | 6, three of them new | 4, three of them new |
| Accounts' chains | 4, one of them new | None |
| Kept records | 3 | |

Four more records through faults and the upgrade were taken on the last fixes, with 208,912 events. The two latest raised no alarm. Of the others' four, three came before version 7, and one was a copy that lacked records through an outage of 12 s.

Leads that nobody traced:

- Every soak with heavy churn of moves and keys under faults turned some commits into a `#sync`. Those that were read resemble known issues.
- One account was not at its head 130 s after some 25 round trips between hosts, under elections.
- After `hosts remove` and `hosts add`, an account that the feed had never carried began with a `#commit` over a gap.
- An account that was deleted after a backup is back in backfills after the restore, while its host is down.
- On busy cores the last code's p99 was worse than c76ad0eb's in both of two pairs of runs, at worst 1.9 s against 1.0 s.

At 0b2362a4, which has the last change to the product, 170 of the 176 guards held, and 145 of the 152 cases. Five exceptions are those of before. Two cases no longer reach their end: ops/09 runs a node of the fifth release beside this program, which refuses it, and ops/05 restores a backup whose stores have all been removed, which now waits for `cluster skip-recovery`. Neither was adapted and run again.

The README's commands worked in a new clone, with a directory of its own that did not answer.

The recorders of these checks are not in the repository (V68).
