# A follower of 4 cores, 80 ms away, serves 300 mixed consumers at the peak rate. The groups near-* show the origin's own latency.
name: follower
network: {hosts: 1000, accounts: 200000}
load: {rate: 6000, duration: 40s}
relay:
  nodes: [{cores: 6}]
  flags: [--plc-unlimited, --directory-mirror]
  followers: [{round_trip: 80ms, cores: 4}]
consumers:
  - {name: near-whole, on: cluster}
  - {name: near-records, on: cluster, records: true}
  - {name: whole, on: followers, count: 15}
  - {name: deflated, on: followers, count: 15, compress: deflate}
  - {name: records, on: followers, count: 54, records: true}
  - {name: deflated-records, on: followers, count: 90, records: true, compress: deflate}
  - {name: zstd, on: followers, count: 36, records: true, compress: zstd}
  - {name: posts, on: followers, count: 45, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, on: followers, count: 18, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, on: followers, count: 27, records: true, dids: 10000}
expect: {worst_p99: 2s, replays: 1}
