# All three nodes are killed at once, and one again while they recover.
name: kill-all
network: {hosts: 100, accounts: 5000}
load: {rate: 500, duration: 25s}
relay:
  nodes: [{count: 3}]
consumers:
  - {name: live, count: 3}
  - {name: records, count: 3, records: true, compress: deflate}
  - {name: posts, records: true, compress: zstd, collections: [app.bsky.feed.post]}
  - {name: followed, records: true, dids: 200}
  - {name: chains, compress: deflate, dids: 20}
apps: [{name: live}]
faults:
  - {kind: kill, target: all, at: 4s, for: 1s}
  - {kind: kill, target: all, at: 14s, for: 1s}
  - {kind: kill, target: 1, at: 15200ms, for: 1s}
