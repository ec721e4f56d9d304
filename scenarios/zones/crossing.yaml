# What nine nodes send between three zones, with consumers of both feeds on every node, two that replay, and segments being written.
name: zones-crossing
network: {hosts: 100, accounts: 5000}
load: {rate: 500, duration: 60s}
relay:
  nodes: [{count: 9, zones: [a, b, c], round_trip: 2ms}]
  flags: [--rewrite-after=5s]
consumers:
  - {name: live, count: 9}
  - {name: records, count: 9, records: true}
  - {name: late, count: 2, join: 40s, cursor: 0}
expect: {p99: 0s, crossing: 2.5}
