# As narrow, with compression, large filters, subjects, and consumers that keep reconnecting. It needs 24 cores.
name: crowd-mixed
network: {hosts: 1000, accounts: 1000000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 25s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  nodes:
    - {roles: [ingest, store, sequencer], cores: 6}
    - {roles: [edge], cores: 4}
consumers:
  - {name: whole, worst_p99: 250ms}
  - {name: records, records: true, worst_p99: 250ms}
  - &narrow {name: zstd, count: 2500, records: true, compress: zstd, collections: [app.bsky.graph.block], patience: 30s, worst_p99: 250ms}
  - {<<: *narrow, name: deflate, compress: deflate, collections: [org.example.rare.entry]}
  - {<<: *narrow, name: subjects, compress: "", collections: [], subjects: 100}
  - {name: follows, count: 2000, records: true, dids: 1000, unknown_dids: true, patience: 90s}
  - {name: churn, count: 500, apart: true, records: true, dids: 10, patience: 30s, reconnect_at: [3s, 6s, 9s, 12s, 15s, 18s, 21s]}
expect: {replays: 0}
