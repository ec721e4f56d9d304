# A gap after an early partition

**Open, and not traced.** It has no test, since no run shows it for sure.

**Found by** `scenarios/faults/mixed.yaml`, in a full run of the checks at d48a18d6. The two full runs before it passed that scenario.

**How it showed.** One commit of a healthy account was not delivered. The account was resynced 5 to 20 s later, because "a commit does not chain from the last one relayed". Nothing else in the logs names it or its host.

In all three runs that were read, a follower had been stopped and started, and the leader was then cut off for about 1.3 s. The commit was due 1 to 3 s after the cut began, within 1.5 s of the old leader's new ingest session. That was in the run's first 7 s, though the runs below had five more such cuts.

| Runs, 24 to 36 at once on 32 cores | d48a18d6 | 04992419 |
|---|---|---|
| The scenario below | 3 of 49 failed, of which two were read | 0 of 18 |
| The same for 26 s, with four cuts | 0 of 88 | |
| 9 s with one cut and no TLS, on 1,500 or 12 hosts | 0 of 26 | 0 of 10 |

So it is not known whether 04992419 has it. The two that were read had the load seeds 11 and 111, and were among the first to start, on overloaded cores.

```yaml
network: {hosts: 200, accounts: 5000, tls: true}
load: {rate: 500, duration: 40s}
relay: {nodes: [{count: 3}]}
consumers: [{name: live, count: 2}]
faults: # and again every 6 s
  - {kind: stop, target: follower, at: 1s, for: 1s}
  - {kind: partition, target: leader, at: 3.5s, for: 1300ms}
expect: {p99: 0s, replays: 0}
```

**Leads.** What is special about the first seconds: identities are still being looked up, hosts have cursors under 4, and they count as new for 10 s. A reading of the voided batches (`ingest/submit.go`), the skipping of repeats (`triage/repeats.go`) and the overlap (`stream/overlap.go`) found nothing. Next, run this on virtual time with many seeds, and log each verdict that is not `Sequenced`.
