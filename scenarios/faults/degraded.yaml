# A slow disk and a lossy link, which the relay must name.
name: degraded
network: {hosts: 200, accounts: 5000}
load: {rate: 500, duration: 20s}
relay:
  nodes: [{count: 3}]
consumers: [{name: live, count: 3}]
faults:
  - {kind: slow_disk, target: leader, at: 3s, for: 3s, named: true}
  - {kind: lossy_link, target: leader, at: 14s, for: 4s, named: true}
expect: {p99: 0s}
