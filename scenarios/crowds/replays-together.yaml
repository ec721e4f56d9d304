# 3,000 narrow replays begin at once and at one place, with 400,000 events in a bucket ahead of them. It needs 14 cores.
name: crowd-replays-together
network: {hosts: 1000, accounts: 500000, tls: true, replay_memory: 2GiB, replay_disk: 0}
load:
  backlog: 10000
  phases: [{rate: 16000, duration: 25s}, {rate: 3000, duration: 83s}]
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  bucket: true
  nodes:
    - {roles: [ingest, store, sequencer], cores: 5}
    - {roles: [edge], cores: 4}
consumers:
  - {name: whole}
  - {name: records, records: true}
  - {name: live-blocks, count: 200, records: true, collections: [app.bsky.graph.block], patience: 30s}
  - &late {name: one-account, count: 750, apart: true, records: true, dids: 1, patience: 60s, join: 88s, behind: 88s}
  - {<<: *late, name: accounts, dids: 100}
  - {<<: *late, name: subjects, dids: 0, subjects: 10}
  - {<<: *late, name: rare, dids: 0, collections: [org.example.rare.entry]}
expect: {replays: 0}
