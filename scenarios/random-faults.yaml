# About a hundred faults at random, one node at a time.
name: random-faults
network: {hosts: 2000, accounts: 200000}
load: {rate: 6000, duration: 15m}
relay:
  nodes: [{count: 3}]
  retention: 2m
consumers:
  - {name: live, count: 3}
  - {name: records, count: 3, records: true, compress: deflate}
  - {name: posts, records: true, compress: zstd, collections: [app.bsky.feed.post]}
  - {name: followed, records: true, dids: 200}
  - {name: chains, compress: deflate, dids: 20}
random_faults: {gap: 3s, for: 3s}
expect: {worst_p99: 2s}
