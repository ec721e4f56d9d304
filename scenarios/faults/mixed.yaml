# Random faults while hosts misbehave.
name: mixed
network: {hosts: 200, accounts: 5000, tls: true}
load: {rate: 500, duration: 45s}
relay:
  nodes: [{count: 3}]
consumers:
  - {name: live, count: 3}
  - {name: sharded, count: 2, shards: 2}
  - {name: late, join: 30s, behind: 20s}
  - {name: records, count: 3, records: true, compress: deflate}
  - {name: posts, records: true, compress: zstd, collections: [app.bsky.feed.post]}
  - {name: followed, records: true, dids: 200}
  - {name: chains, compress: deflate, dids: 20}
  - {name: late-records, records: true, join: 30s, behind: 20s}
apps: [{name: live}, {name: replay, afterwards: true}]
misbehaviour:
  - {kind: migrate, count: 16, at: 2s, over: 30s}
  - {kind: chain, count: 10, at: 2s, over: 30s}
  - {kind: forgery, count: 10, at: 2s, over: 30s}
  - {kind: host, variant: flap, count: 4, at: 2s, over: 30s}
random_faults: {gap: 2s, for: 2s, kill_all: 0.1, second: 0.3}
expect: {p99: 0s}
