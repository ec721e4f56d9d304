# A lone node is killed twice and stopped once. Every delivered event must replay, and no commit may be lost.
name: kill-one
network: {hosts: 100, accounts: 5000}
load: {rate: 500, duration: 20s}
consumers:
  - {name: live, count: 2}
  - {name: records, count: 3, records: true, compress: deflate}
  - {name: posts, records: true, compress: zstd, collections: [app.bsky.feed.post]}
  - {name: followed, records: true, dids: 200}
  - {name: chains, compress: deflate, dids: 20}
apps: [{name: live}]
faults:
  - {kind: kill, at: 4s, for: 1s}
  - {kind: kill, at: 10s}
  - {kind: stop, at: 15s, for: 1s}
