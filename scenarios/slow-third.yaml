# Three nodes of nine, which are most of the voters, get slow disks together, and later three get lossy links. It needs 32 cores.
name: slow-third
network: {hosts: 3000, accounts: 100000, largest_host: 2000, replay_memory: 2GiB}
load: {rate: 6000, duration: 65s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --rewrite-after=5s]
  retention: 1m
  nodes: [{count: 5, cores: 2}, {count: 4, cores: 2, roles: [ingest, store, edge]}]
consumers:
  - {name: whole, count: 9}
  - {name: records, count: 9, records: true}
faults:
  - {kind: slow_disk, target: "0", at: 15s, for: 15s}
  - {kind: slow_disk, target: "1", at: 15s, for: 15s}
  - {kind: slow_disk, target: "2", at: 15s, for: 15s}
  - {kind: lossy_link, target: "2", at: 45s, for: 15s}
  - {kind: lossy_link, target: "3", at: 45s, for: 15s}
  - {kind: lossy_link, target: "4", at: 45s, for: 15s}
expect: {worst_p99: 2s, replays: 0}
