# Every feed, filter and compression, with odd records, resyncs and two redactions.
name: feeds
network: {hosts: 200, accounts: 20000, tls: true}
load: {rate: 1000, duration: 20s}
relay:
  nodes: [{count: 3}]
consumers:
  - {name: whole}
  - {name: deflated, count: 3, compress: deflate, reconnect_at: [5s]}
  - {name: chains, count: 3, dids: 50}
  - {name: records, count: 3, records: true, reconnect_at: [5s, 13s]}
  - {name: deflated-records, count: 3, records: true, compress: deflate}
  - {name: zstd, count: 2, shards: 2, records: true, compress: zstd}
  - {name: graph, records: true, compress: deflate, collections: ["app.bsky.graph.*", app.bsky.feed.post]}
  - {name: quiet, records: true, collections: [org.example.unused], reconnect_at: [15s]}
  - {name: followed, count: 3, records: true, dids: 5000}
  - {name: late, count: 3, records: true, join: 16s, behind: 15s, spread: true}
  - {name: late-posts, records: true, collections: [app.bsky.feed.post], join: 16s, cursor: 100}
  - {name: late-whole, compress: deflate, join: 16s, behind: 15s}
redactions: [10s, 16s]
misbehaviour:
  - {kind: habit, count: 20, at: 1s, over: 10s}
  - {kind: chain, count: 10, at: 1s, over: 10s}
  - {kind: status, count: 6, at: 1s, over: 10s}
  - {kind: import, variant: batches, records: 2000, at: 3s}
