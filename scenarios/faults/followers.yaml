# Three followers, one behind another, are killed and cut off while consumers move among all nodes.
name: followers
network: {hosts: 100, accounts: 5000, tls: true}
load: {rate: 500, duration: 40s}
relay:
  nodes: [{count: 3}]
  flags: [--plc-unlimited, --rewrite-after=5s]
  followers: [{round_trip: 80ms}, {round_trip: 10ms}, {behind: 0, round_trip: 40ms}]
consumers:
  - {name: steady, on: cluster}
  - {name: whole, count: 6, reconnect_at: &moves [3s, 6s, 9s, 12s, 15s, 18s, 21s, 24s, 27s, 30s, 33s, 36s]}
  - {name: records, count: 6, records: true, compress: deflate, reconnect_at: *moves}
  - {name: shards, count: 2, shards: 2, on: followers, reconnect_at: *moves}
  - {name: narrow, count: 6, records: true, dids: 50, on: followers}
  - {name: posts, count: 3, records: true, compress: zstd, collections: [app.bsky.feed.post], on: followers}
  - {name: late, count: 3, join: 30s, behind: 25s, on: followers}
  - {name: late-records, count: 3, records: true, join: 30s, behind: 25s, on: followers}
faults:
  - {kind: kill, followers: [1], at: 4s, for: 2s}
  - {kind: partition, followers: [0], at: 8s, for: 6s}
  - {kind: kill, followers: [2], at: 10s, for: 2s}
  - {kind: kill, target: leader, at: 16s, for: 2s}
  - {kind: partition, followers: [1, 2], at: 19s, for: 5s}
  - {kind: kill, followers: [0], at: 21s, for: 1s}
  - {kind: pause, followers: [1], at: 26s, for: 3s}
  - {kind: empty_disk, followers: [0, 1, 2], at: 33s, for: 1s}
expect: {p99: 0s, replays: 6}
