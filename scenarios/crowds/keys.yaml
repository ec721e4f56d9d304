# crowds/narrow with a key for each consumer. It needs 24 cores.
name: crowd-keys
network: {hosts: 1000, accounts: 3000000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 40s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  nodes:
    - {roles: [ingest, store, sequencer], cores: 6}
    - {roles: [edge], cores: 4}
consumers:
  - {name: whole, worst_p99: 100ms}
  - {name: records, records: true, worst_p99: 100ms}
  - &narrow {name: one-account, count: 2500, records: true, dids: 1, keys: true, patience: 30s, worst_p99: 100ms}
  - {<<: *narrow, name: accounts, dids: 100}
  - {<<: *narrow, name: blocks, dids: 0, collections: [app.bsky.graph.block]}
  - {<<: *narrow, name: rare, dids: 0, collections: [org.example.rare.entry]}
expect: {replays: 0}
