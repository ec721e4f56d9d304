# The log is rewritten every second, and accounts are redacted, while nodes die and lose their disks.
# So each fault meets segments that are being written, copied, swapped in and erased.
name: segments
network: {hosts: 100, accounts: 5000}
load: {rate: 500, duration: 35s}
relay:
  nodes: [{count: 3}]
  flags: [--rewrite-after=1s]
consumers:
  - {name: live, count: 3}
  - {name: records, records: true}
  - {name: sharded, count: 2, shards: 2, join: 12s, cursor: 0}
  - {name: late, count: 3, join: 22s, behind: 20s, spread: true}
  - {name: late-records, records: true, join: 30s, cursor: 0}
  - {name: late-few, dids: 1, count: 8, join: 30s, cursor: 0}
  - {name: late-few-records, records: true, dids: 1, count: 8, join: 30s, cursor: 0}
apps: [{name: live}, {name: replay, afterwards: true}]
redactions: [8s, 15s, 25s]
faults:
  - {kind: kill, target: leader, at: 4s, for: 1s}
  - {kind: empty_disk, target: 1, at: 9s, for: 1s}
  - {kind: kill, target: all, at: 17s, for: 500ms}
  - {kind: flip_byte, target: 2, at: 23s}
  - {kind: pause, target: follower, at: 26s, for: 2s}
expect: {p99: 0s}
