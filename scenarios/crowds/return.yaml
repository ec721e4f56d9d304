# 10,000 narrow consumers come back together, after 20 s away. It needs 24 cores.
name: crowd-return
network: {hosts: 1000, accounts: 3000000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 60s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  nodes:
    - {roles: [ingest, store, sequencer], cores: 6}
    - {roles: [edge], cores: 4}
consumers:
  - {name: whole, worst_p99: 500ms}
  - {name: records, records: true, worst_p99: 500ms}
  - {name: stayed, count: 100, records: true, collections: [app.bsky.graph.block], worst_p99: 500ms}
  - &narrow {name: one-account, count: 2500, apart: true, records: true, dids: 1, patience: 30s, reconnect_at: [15s], away: 20s, live_within: 10s}
  - {<<: *narrow, name: accounts, dids: 100}
  - {<<: *narrow, name: blocks, dids: 0, collections: [app.bsky.graph.block]}
  - {<<: *narrow, name: rare, dids: 0, collections: [org.example.rare.entry]}
expect: {replays: 0, memory: 8GiB}
