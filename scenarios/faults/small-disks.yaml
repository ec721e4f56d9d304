# The window hardly fits, a burst does not fit at all, and some accounts' commits stay parked, while nodes fail.
# The feed may wait for room, but must always start again and lose nothing.
name: small-disks
network: {hosts: 100, accounts: 5000}
load:
  phases:
    - {rate: 300, duration: 10s}
    - {rate: 2000, duration: 5s}
    - {rate: 300, duration: 30s}
relay:
  nodes: [{count: 3}]
  retention: 10s
  flags: [--max-disk=40MB]
consumers:
  - {name: live, count: 2}
  - {name: records, records: true}
misbehaviour:
  - {kind: status, variant: write_while_inactive, count: 5, at: 1s, over: 30s, for: 8s}
  - {kind: omission, variant: busy_gap, count: 2, at: 2s, over: 20s, for: 10s, rate: 5}
  - {kind: software, variant: slow_export, count: 3, at: 3s, over: 20s, for: 10s}
random_faults: {gap: 2s, for: 1s, kinds: [kill, stop, pause, partition, empty_disk], kill_all: 0.1}
expect: {p99: 0s}
