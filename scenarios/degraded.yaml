# One node after another works badly for twenty seconds, at the peak rate.
name: degraded
network: {hosts: 2000, accounts: 200000}
load: {rate: 6000, duration: 200s}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 3}]
  retention: 1m
consumers: [{name: live, count: 3}]
faults:
  - {kind: lossy_link, target: follower, at: 10s, for: 20s, named: true}
  - {kind: narrow_link, target: follower, at: 60s, for: 20s, named: true}
  - {kind: slow_disk, target: leader, at: 110s, for: 20s, named: true}
  - {kind: lossy_link, target: leader, at: 160s, for: 20s, named: true}
expect: {worst_p99: 1500ms}
