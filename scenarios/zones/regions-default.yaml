# regions, within the public directory's limit on polls.
name: regions-default
network: {hosts: 1000, accounts: 5000}
load: {rate: 6000, duration: 70s}
relay:
  flags: [--memory=4GiB]
  nodes:
    - {count: 2, zones: [east], round_trip: 70ms}
    - {count: 2, zones: [west], round_trip: 70ms}
    - {count: 2, zones: [europe], round_trip: 140ms}
consumers:
  - {name: whole, count: 6, worst_p99: 1.8s}
  - {name: records, count: 30, records: true, compress: deflate, worst_p99: 1.8s}
  - {name: narrow, count: 300, records: true, dids: 20, worst_p99: 1.8s}
faults:
  - {kind: partition, zone: leader, at: 20s, for: 12s}
  - {kind: empty_disk, zone: another, at: 50s, for: 10s}
expect: {worst_p99: 1.8s, replays: 1}
