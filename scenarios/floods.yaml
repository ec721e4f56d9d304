# One flood after another under a crowd: records of 28 KB, records of 1 MB, and a large commit repeated.
name: floods
network: {hosts: 100, accounts: 10000, replay_memory: 1GiB}
load: {backlog: 100, rate: 1000, duration: 50s}
consumers: [{name: live, count: 100}]
misbehaviour:
  - {kind: greed, variant: large_records, at: 5s, for: 10s, rate: 4000, size: 28KB}
  - {kind: greed, variant: large_records, at: 20s, for: 10s, rate: 100}
  - {kind: greed, variant: repeats, at: 35s, for: 10s, rate: 100, size: 1MB}
relay: {flags: [--plc-unlimited]}
expect: {worst_p99: 250ms, replays: 0}
