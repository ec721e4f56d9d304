# One node at a time is killed, paused and cut off. The feed must stay under two seconds throughout.
name: failover
network: {hosts: 100, accounts: 5000}
load: {rate: 500, duration: 56s}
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
  - {kind: kill, target: leader, at: 3s, for: 3s}
  - {kind: kill, target: follower, at: 11s, for: 3s}
  - {kind: pause, target: leader, at: 19s, for: 3s}
  - {kind: partition, target: leader, at: 26s, for: 3s}
  - {kind: partition_in, target: leader, at: 33s, for: 3s}
  - {kind: partition_out, target: leader, at: 40s, for: 3s}
  - {kind: rolling_restart, at: 47s, for: 1s}
expect: {worst_p99: 2s}
