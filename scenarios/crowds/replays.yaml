# 3,000 narrow replays begin at once, each at its own place in a bucket, beside live consumers. It needs 28 cores.
name: crowd-replays
network: {hosts: 1000, accounts: 1000000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 200s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  bucket: true
  nodes:
    - {roles: [ingest, store, sequencer], cores: 6}
    - {roles: [edge], cores: 4}
consumers:
  - {name: whole, worst_p99: 250ms}
  - {name: records, records: true, worst_p99: 250ms}
  - {name: live-blocks, count: 200, records: true, collections: [app.bsky.graph.block], patience: 30s, worst_p99: 250ms}
  - &late {name: one-account, count: 750, apart: true, records: true, dids: 1, patience: 60s, join: 150s, behind: 150s, spread: true}
  - {<<: *late, name: accounts, dids: 100}
  - {<<: *late, name: subjects, dids: 0, subjects: 10}
  - {<<: *late, name: rare, dids: 0, collections: [org.example.rare.entry]}
expect: {replays: 0}
