# A cluster that has run without labels takes them by a rolling restart, and then loses two zones in turn.
name: zones-labels
network: {hosts: 100, accounts: 5000}
load: {rate: 200, duration: 90s}
relay:
  nodes: [{count: 9, zones: [a, b, c], round_trip: 2ms}]
  late_labels: true
  flags: [--rewrite-after=1s]
consumers:
  - {name: live, count: 3}
faults:
  - {kind: rolling_restart, at: 30s}
  - {kind: empty_disk, zone: a, at: 31s, for: 3s}
  - {kind: empty_disk, zone: b, at: 32s, for: 3s}
expect: {worst_p99: 2s}
