# The target: 20,000 commits/s and 10,000 consumers on nine machines in three zones.
# Destroy the leader's zone at 90 s, and bring it back at 150 s. Until then the worst 10 s should have a p99 of 150 ms.
name: target
network: {hosts: 30000, accounts: 100000000, largest_host: 1000000, tls: true}
load: {backlog: 30000, rate: 20000, duration: 4m}
relay:
  retention: 2m
  flags: [--directory-mirror, --plc-unlimited]
  nodes: [{count: 9, cores: 8, zones: [a, b, c]}]
machines: {network: 8, consumers: 26}
consumers:
  - {name: whole, count: 5, worst_p99: 2s}
  - {name: deflated, count: 5, compress: deflate, worst_p99: 2s}
  - &wide {name: records, count: 60, records: true, worst_p99: 2s}
  - {<<: *wide, name: deflated-records, count: 100, compress: deflate}
  - {<<: *wide, name: zstd, count: 40, compress: zstd}
  - {<<: *wide, name: posts, count: 45, compress: deflate, collections: [app.bsky.feed.post]}
  - {<<: *wide, name: graph, count: 18, collections: ["app.bsky.graph.*"]}
  - {<<: *wide, name: many-accounts, count: 27, dids: 10000}
  - &narrow {name: one-account, count: 2500, records: true, dids: 1, worst_p99: 2s}
  - {<<: *narrow, name: accounts, dids: 100}
  - {<<: *narrow, name: subjects, count: 700, dids: 0, subjects: 10}
  - {<<: *narrow, name: blocks, count: 2000, dids: 0, collections: [app.bsky.graph.block]}
  - {<<: *narrow, name: rare, count: 2000, dids: 0, collections: [org.example.rare.entry]}
expect: {worst_p99: 2s, settle: 2m, replays: 0}
