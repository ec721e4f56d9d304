# Of five nodes, two cannot reach two others, and the fifth reaches all.
name: partial-partition
network: {hosts: 2000, accounts: 200000}
load: {rate: 6000, duration: 100s}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 5}]
  retention: 1m
consumers: [{name: live, count: 5}]
faults:
  - {kind: partial_partition, target: leader, at: 10s, for: 20s, named: true}
  - {kind: partial_partition, target: follower, at: 60s, for: 20s, named: true}
expect: {worst_p99: 1500ms}
