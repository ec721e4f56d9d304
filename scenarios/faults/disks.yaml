# Disks come back old, empty, damaged and full, and a second node pauses while the first recovers.
name: disks
network: {hosts: 100, accounts: 5000}
load: {rate: 500, duration: 45s}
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
  - {kind: old_disk, target: 0, at: 3s, for: 4s}
  - {kind: empty_disk, target: 1, at: 14s, for: 1s}
  - {kind: pause, target: 2, at: 15200ms, for: 1s}
  - {kind: flip_byte, target: 2, at: 27s}
  - {kind: full_disk, target: 0, at: 33s, for: 4s}
# Two nodes are out at once, so the feed may stop. It must lose nothing.
expect: {p99: 0s}
