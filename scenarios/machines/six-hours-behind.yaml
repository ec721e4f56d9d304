# Forty consumers six hours behind, beside 260 live ones at the peak rate, with default flags at a directory like the public one.
# The six hours are thinned to 400 commits/s, which makes a log of 25 GB. The forty join in turn, so that each edge's are at different places.
# Import the identities first, and run it with --imported. Keep the stores' older files out of the page cache.
name: six-hours-behind
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true, replay_disk: 20GiB, directory_ops: 5, directory_round_trip: 100ms}
load: {backlog: 8640000, backlog_span: 6h, rate: 6000, duration: 8m}
relay:
  nodes: [{count: 8, cores: 8}]
machines: {network: 4, consumers: 13, apart: 4}
consumers:
  - {name: whole, count: 12, shards: 3}
  - {name: deflated, count: 14, compress: deflate, shards: 2}
  - {name: records, count: 47, records: true}
  - {name: deflated-records, count: 78, records: true, compress: deflate}
  - {name: zstd, count: 31, records: true, compress: zstd}
  - {name: posts, count: 39, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 16, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 23, records: true, dids: 10000}
  - &late {name: late-whole, count: 4, apart: true, cursor: 0, join: 60s}
  - &records {<<: *late, name: late-records, count: 8, records: true, join: 65s}
  - {<<: *records, name: late-deflated, compress: deflate, join: 75s}
  - {<<: *records, name: late-zstd, compress: zstd, join: 85s}
  - {<<: *records, name: late-posts, collections: [app.bsky.feed.post], join: 95s}
  - {<<: *records, name: late-accounts, count: 4, dids: 10000, join: 105s}
expect: {worst_p99: 2s, settle: 5m, replays: 0}
