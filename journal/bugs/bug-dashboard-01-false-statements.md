# dashboard/01: the dashboard and `explain` say false things

**Found by** a model-run check of the dashboard, in a browser. Each of the six has a browser test in `test/interop/dashboard_statements_test.go`, and all six failed on the old code.

| How it showed | Cause | Fix |
|---|---|---|
| An account that posted at home was "not coming through" for 45 s | Another host's commit had a rev two minutes ahead, and only revs were compared | A doubted commit is the last only until the account has one from after its arrival |
| A latency of a minute showed as 30 s, and 810 ms as 988 | The histogram ended at 30 s, and had no bound between 0.5 and 1 s | It has 32 bounds up to an hour, and the figure says "over" beyond that |
| An account that had been held was green 18 s before its `#sync` | An account that awaited a check took its host's colour. The first guess, at how a lacking commit is judged, was wrong | It is at least delayed |
| A restart made refusals vanish with no note | Each node keeps its own counts in memory | The panel says since when the last node has counted, and which gave no answer |
| Forgeries moved "Retention that fits" | A refusal is reported 30 s after its event, and was subtracted from other events | The live rate counts what got a seq |

Once the other host was banned or removed, nothing named its commit that was not relayed, since only that host's reader was asked. `explain` now also asks the leader what the hosts without a reader have set aside for the account (`TestDashboardRemembersAStrayCommitOfABannedHost`). The smaller faults of wording in the report were not looked at.

**Cost.** 17 more series of `driftwood_ingest_latency_seconds`. During a rolling upgrade the dashboard's latency is that of one program's nodes.

**Its check** found that the wrong first guess called a silent account on a host with no list delayed. It is taken out.
