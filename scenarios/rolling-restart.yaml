# Every node is restarted in turn with SIGTERM.
name: rolling-restart
network: {hosts: 2000, accounts: 200000}
load: {rate: 6000, duration: 40s}
relay:
  flags: [--plc-unlimited]
  nodes: [{count: 3}]
consumers:
  - {name: live, count: 3}
  - {name: records, count: 3, records: true, compress: deflate}
  - {name: posts, records: true, compress: zstd, collections: [app.bsky.feed.post]}
  - {name: followed, records: true, dids: 200}
  - {name: chains, compress: deflate, dids: 20}
faults: [{kind: rolling_restart, at: 10s, for: 3s}]
expect: {worst_p99: 500ms}
