# 10,000 narrow consumers on one edge of 4 cores, while the whole network jumps from calm to past the target's peak. It needs 28 cores.
name: crowd-surge
network: {hosts: 1000, accounts: 1000000, tls: true, replay_memory: 2GiB, replay_disk: 0}
load:
  backlog: 30000
  phases: [{rate: 500, duration: 15s}, {rate: 24000, duration: 15s}, {rate: 500, duration: 5s}]
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  nodes:
    - {roles: [ingest, store, sequencer], cores: 8}
    - {roles: [edge], cores: 4}
consumers:
  - {name: whole, worst_p99: 300ms}
  - {name: records, records: true, worst_p99: 300ms}
  - &narrow {name: one-account, count: 2500, apart: true, records: true, dids: 1, patience: 30s, worst_p99: 300ms}
  - {<<: *narrow, name: accounts, dids: 100}
  - {<<: *narrow, name: blocks, dids: 0, collections: [app.bsky.graph.block]}
  - {<<: *narrow, name: rare, dids: 0, collections: [org.example.rare.entry]}
expect: {replays: 0}
