# The second edge has two cores and has served nobody, when the first one hangs and its crowd comes over. It needs 28 cores, and still fails: see journal/cold-edges.md.
name: crowd-cold
network: {hosts: 1000, accounts: 100000, tls: true}
load: {backlog: 30000, rate: 20000, duration: 28s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  nodes:
    - {roles: [ingest, store, sequencer], cores: 8}
    - {roles: [edge], cores: 4}
    - {roles: [edge], cores: 2}
consumers:
  - {name: whole, worst_p99: 2s}
  - &wide {name: records, records: true, worst_p99: 2s}
  - {<<: *wide, name: deflated-records, count: 2, compress: deflate}
  - {<<: *wide, name: zstd, count: 2, compress: zstd}
  - {<<: *wide, name: posts, count: 2, compress: deflate, collections: [app.bsky.feed.post]}
  - {<<: *wide, name: graph, count: 2, collections: ["app.bsky.graph.*"]}
  - {<<: *wide, name: many-accounts, count: 3, dids: 5000}
  - &narrow {name: one-account, count: 460, records: true, dids: 1, worst_p99: 2s}
  - {<<: *narrow, name: accounts, dids: 100}
  - {<<: *narrow, name: subjects, count: 80, dids: 0, subjects: 10}
  - {<<: *narrow, name: blocks, count: 22, dids: 0, collections: [app.bsky.graph.block]}
  - {<<: *narrow, name: rare, count: 65, dids: 0, collections: [org.example.rare.entry]}
faults:
  - {kind: stop, target: 2, at: 0s, for: 2s}
  - {kind: pause, target: 1, at: 10s, for: 18s}
expect: {replays: 0}
