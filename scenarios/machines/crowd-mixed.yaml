# 30 consumers of the whole feed and 270 of records, on eight machines that all serve them.
# To time the loss of a machine, destroy one during the load: the limit is then 2 s, which --worst-p99 sets.
name: crowd-mixed
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 2m}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 5, cores: 8}
    - {count: 3, cores: 8, roles: [ingest, store, edge]}
machines: {network: 4, consumers: 11}
consumers:
  - {name: whole, count: 15}
  - {name: deflated, count: 15, compress: deflate}
  - {name: records, count: 54, records: true}
  - {name: deflated-records, count: 90, records: true, compress: deflate}
  - {name: zstd, count: 36, records: true, compress: zstd}
  - {name: posts, count: 45, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 18, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 27, records: true, dids: 10000}
expect: {worst_p99: 100ms, settle: 2m, replays: 1, replay_readers: 4}
