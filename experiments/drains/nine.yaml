# scenarios/machines/target-restart.yaml on one machine: a quarter of the cores, and of the narrow consumers.
name: nine
network: {hosts: 3000, accounts: 1000000, largest_host: 10000, tls: true, replay_memory: 4GiB}
load: {backlog: 400000, backlog_span: 10m, rate: 3000, duration: 2s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  nodes: [{count: 9, cores: 2, zones: [a, b, c], round_trip: 2ms}]
consumers:
  - {name: whole, count: 9, shards: 9, worst_p99: 2s}
  - &wide {name: records, count: 3, records: true, worst_p99: 2s}
  - {<<: *wide, name: deflated-records, count: 9, compress: deflate}
  - {<<: *wide, name: zstd, count: 9, compress: zstd}
  - {<<: *wide, name: posts, count: 18, compress: deflate, collections: [app.bsky.feed.post]}
  - {<<: *wide, name: graph, count: 18, collections: ["app.bsky.graph.*"]}
  - {<<: *wide, name: many-accounts, count: 27, dids: 10000}
  - &narrow {name: one-account, count: 1000, records: true, dids: 1, worst_p99: 2s}
  - {<<: *narrow, name: accounts, dids: 100}
  - {<<: *narrow, name: subjects, count: 170, dids: 0, subjects: 10}
  - {<<: *narrow, name: blocks, count: 50, dids: 0, collections: [app.bsky.graph.block]}
  - {<<: *narrow, name: rare, count: 150, dids: 0, collections: [org.example.rare.entry]}
expect: {worst_p99: 2s, replays: 0}
