# 30,000 hosts with an hour's backlog, under 300 large consumers, with default flags at a directory like the public one.
# Import the identities first, and run it with --imported. Kill every node once the hosts are known, and start them again.
# It takes 15 GB of disk on each machine of hosts, and 16 GB on each of the relay's. The coordinator needs 32 GB of memory.
name: hour-backlog
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true, replay_disk: 20GiB, directory_ops: 5, directory_round_trip: 100ms}
load: {backlog: 21600000, backlog_span: 1h, rate: 6000, duration: 1m}
relay:
  nodes: [{count: 15, cores: 8, zones: [a, b, c]}]
machines: {network: 8, consumers: 18}
consumers:
  - {name: whole, count: 15, shards: 3}
  - {name: deflated, count: 15, shards: 3, compress: deflate}
  - {name: records, count: 54, records: true}
  - {name: deflated-records, count: 90, records: true, compress: deflate}
  - {name: zstd, count: 36, records: true, compress: zstd}
  - {name: posts, count: 45, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 18, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 27, records: true, dids: 10000}
expect: {worst_p99: 2s, settle: 5m, replays: 0}
