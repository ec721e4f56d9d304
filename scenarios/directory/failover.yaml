# Three nodes with default flags at the peak rate, whose leader is killed. The directory is busy and 100 ms away.
name: real-directory-failover
network: {hosts: 300, accounts: 6000, directory_ops: 5, directory_round_trip: 100ms}
load:
  phases: [{rate: 1000, duration: 20s}, {rate: 6000, duration: 50s}]
relay:
  nodes: [{count: 3}]
  flags: [--memory=4GiB]
consumers: [{name: live, count: 1}]
faults:
  - {kind: kill, target: leader, at: 30s, for: 5s}
  - {kind: kill, target: leader, at: 55s, for: 5s}
expect: {worst_p99: 2s, replays: 0}
