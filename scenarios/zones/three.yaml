# The same as nine.yaml, with one node in each zone.
name: zones-three
network: {hosts: 200, accounts: 5000}
load: {rate: 200, duration: 170s}
relay:
  nodes: [{count: 3, zones: [a, b, c], round_trip: 2ms}]
  flags: [--rewrite-after=2s, --repair-after=4s]
consumers:
  - {name: live, count: 3}
  - {name: records, count: 3, records: true}
  - {name: late, count: 2, join: 14s, cursor: 0}
  - {name: later, count: 2, join: 62s, cursor: 0}
misbehaviour:
  - {kind: chain, variant: gap, count: 40, at: 2s, over: 150s}
faults:
  - {kind: empty_disk, zone: leader, at: 10s, for: 10s}
  - {kind: empty_disk, zone: another, at: 22s, for: 5s}
  - {kind: kill, zone: another, at: 40s, for: 8s}
  - {kind: partition, zone: leader, at: 58s, for: 10s}
  - {kind: old_disk, zone: leader, at: 78s, for: 10s}
  - {kind: empty_disk, zone: another, at: 89s, for: 3s}
  - {kind: pause, zone: leader, at: 105s, for: 6s}
  - {kind: lossy_link, zone: leader, at: 122s, for: 8s, named: true}
  - {kind: slow_disk, zone: leader, at: 150s, for: 8s, named: true}
expect: {worst_p99: 2s}
