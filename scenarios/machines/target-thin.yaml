# The target for links of 3 Gbit/s: as many commits and consumers, but one whole feed, in shards, and fewer of many records.
# Destroy the leader's zone at 60 s, and bring it back at 120 s.
name: target-thin
network: {hosts: 30000, accounts: 100000000, largest_host: 1000000, tls: true}
load: {backlog: 30000, rate: 20000, duration: 3m}
relay:
  retention: 2m
  flags: [--directory-mirror, --plc-unlimited]
  nodes: [{count: 9, cores: 8, zones: [a, b, c]}]
machines: {network: 8, consumers: 20}
consumers:
  - {name: whole, count: 9, shards: 9, worst_p99: 2s}
  - &wide {name: records, count: 3, records: true, worst_p99: 2s}
  - {<<: *wide, name: deflated-records, count: 9, compress: deflate}
  - {<<: *wide, name: zstd, count: 9, compress: zstd}
  - {<<: *wide, name: posts, count: 18, compress: deflate, collections: [app.bsky.feed.post]}
  - {<<: *wide, name: graph, count: 18, collections: ["app.bsky.graph.*"]}
  - {<<: *wide, name: many-accounts, count: 27, dids: 10000}
  - &narrow {name: one-account, count: 4200, records: true, dids: 1, worst_p99: 2s}
  - {<<: *narrow, name: accounts, dids: 100}
  - {<<: *narrow, name: subjects, count: 700, dids: 0, subjects: 10}
  - {<<: *narrow, name: blocks, count: 200, dids: 0, collections: [app.bsky.graph.block]}
  - {<<: *narrow, name: rare, count: 607, dids: 0, collections: [org.example.rare.entry]}
expect: {worst_p99: 2s, settle: 2m, replays: 0}
