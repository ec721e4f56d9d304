# The main job in one run: 30,000 hosts return with ten minutes of backlog, and then write at the target's rate, under the thin crowd.
# Cut a zone off at 70 s of the load, for 40 s.
name: target-restart
network: {hosts: 30000, accounts: 100000000, largest_host: 1000000, tls: true}
load: {backlog: 3600000, backlog_span: 10m, rate: 20000, duration: 2m}
relay:
  retention: 3m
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
