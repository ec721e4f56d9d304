# Forty consumers join at the peak rate, each at a place of its own, beside 260 live ones. Compare the live p99 before and after. It needs 18 cores.
name: crowd-forty-late
network: {hosts: 2000, accounts: 500000, tls: true, replay_memory: 2GiB, replay_disk: 0}
load: {backlog: 10000, rate: 6000, duration: 108s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=6GiB]
  nodes:
    - {roles: [ingest, store, sequencer], cores: 3}
    - {count: 2, roles: [edge], cores: 3}
consumers:
  - {name: whole, count: 4}
  - {name: deflated, count: 4, compress: deflate}
  - {name: records, count: 50, records: true}
  - {name: deflated-records, count: 85, records: true, compress: deflate}
  - {name: zstd, count: 35, records: true, compress: zstd}
  - {name: posts, count: 42, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 16, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 24, records: true, dids: 10000}
  - &late {name: late-whole, count: 4, apart: true, compress: deflate, join: 80s, behind: 80s, spread: true}
  - {<<: *late, name: late-records, count: 24, records: true}
  - {<<: *late, name: late-posts, count: 12, records: true, compress: "", collections: [app.bsky.feed.post]}
expect: {replays: 0}
