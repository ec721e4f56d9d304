# An hour's backlog on the target's machines, under the target's 300 large consumers. It takes 15 GB of disk on each machine of hosts.
# Each whole feed is read in three shards, for slow links. Lengthen the retention if the disks allow: a late consumer can fall out of this one.
name: target-backlog
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true, replay_disk: 20GiB}
load: {backlog: 21600000, backlog_span: 1h, rate: 6000, duration: 20s}
relay:
  retention: 3m
  flags: [--directory-mirror, --plc-unlimited]
  nodes: [{count: 9, cores: 8, zones: [a, b, c]}]
machines: {network: 8, consumers: 18}
consumers:
  - {name: whole, count: 15, shards: 3}
  - {name: deflated, count: 15, shards: 3, compress: deflate}
  - {name: records, count: 60, records: true}
  - {name: deflated-records, count: 100, records: true, compress: deflate}
  - {name: zstd, count: 40, records: true, compress: zstd}
  - {name: posts, count: 45, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 18, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 27, records: true, dids: 10000}
expect: {settle: 5m, replays: 0}
