# machines/target on one machine of 32 cores: a quarter of the cores, and of the rate, with all the consumers.
name: target-scaled
network: {hosts: 7500, accounts: 1500000, largest_host: 200000, tls: true, replay_memory: 2GiB}
load: {backlog: 30000, rate: 5000, duration: 90s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  nodes: [{count: 9, cores: 2, zones: [a, b, c]}]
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
faults:
  - {kind: kill, zone: leader, at: 35s, for: 25s}
expect: {worst_p99: 2s, replays: 1}
