# large-host-public on three nodes, through the loss of the leader.
name: large-host-failover
network: {hosts: 500, accounts: 230000, largest_host: 200000}
load: {rate: 6000, duration: 30s}
relay:
  nodes: [{count: 3}]
consumers: [{name: live, count: 3}]
faults:
  - {kind: kill, target: leader, at: 12s, for: 5s}
expect: {worst_p99: 2s}
