# The leader's disk is slow, and then that of the next leader too.
name: slow-disks
network: {hosts: 2000, accounts: 100000, tls: true, replay_memory: 1GiB}
load: {backlog: 5000, rate: 1500, duration: 42s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=3GiB]
  nodes: [{count: 3, cores: 1}]
consumers:
  - {name: whole, count: 3}
  - {name: records, count: 9, records: true}
  - {name: deflated-records, count: 9, records: true, compress: deflate}
  - {name: narrow, count: 300, records: true, dids: 100}
faults:
  - {kind: slow_disk, target: leader, at: 5s, for: 30s}
  - {kind: slow_disk, target: leader, at: 20s, for: 15s}
expect: {worst_p99: 2s, replays: 1}
