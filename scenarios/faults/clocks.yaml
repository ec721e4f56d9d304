# Wall clocks jump, and nothing may expire early or be lost. It needs the relay that `make shifted` builds.
name: clocks
network: {hosts: 100, accounts: 5000}
load: {rate: 500, duration: 24s}
relay:
  retention: 1h
  nodes: [{count: 3}]
consumers:
  - {name: live, count: 3}
  - {name: late, count: 1, join: 20s, cursor: 1}
  - {name: records, count: 3, records: true, compress: deflate}
  - {name: posts, records: true, compress: zstd, collections: [app.bsky.feed.post]}
  - {name: followed, records: true, dids: 200}
  - {name: chains, compress: deflate, dids: 20}
faults:
  - {kind: clock_jump, target: leader, by: 24h, at: 3s, for: 4s}
  - {kind: clock_jump, target: follower, by: -24h, at: 9s, for: 4s}
  - {kind: clock_jump, target: leader, by: -24h, at: 15s, for: 4s}
