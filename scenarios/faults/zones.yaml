# Six nodes in three zones lose the leader's zone with its disks, and then others, each as soon as the status says that they may.
name: zones
network: {hosts: 100, accounts: 5000}
load: {rate: 200, duration: 50s}
relay:
  nodes: [{count: 6, zones: [a, b, c], round_trip: 2ms}]
  flags: [--rewrite-after=2s, --repair-after=3s]
consumers:
  - {name: live, count: 3}
  - {name: records, count: 3, records: true}
  - {name: late, join: 9s, cursor: 0}
apps: [{name: live}]
faults:
  - {kind: empty_disk, zone: leader, at: 6s, for: 6s}
  - {kind: empty_disk, zone: another, at: 14s, for: 2s}
  - {kind: partition, zone: leader, at: 26s, for: 5s}
  - {kind: lossy_link, zone: leader, at: 39s, for: 5s, named: true}
expect: {worst_p99: 2s}
