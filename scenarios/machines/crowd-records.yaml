# 300 consumers of records, a third of them filtered, on 12 cores. One more takes the whole feed, for the checker.
# To time the loss of a machine, destroy one during the load: the limit is then 2 s, which --worst-p99 sets.
name: crowd-records
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 2m}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 3, cores: 4}
machines: {network: 4, consumers: 7}
consumers:
  - {name: witness}
  - {name: records, count: 60, records: true}
  - {name: deflated-records, count: 100, records: true, compress: deflate}
  - {name: zstd, count: 40, records: true, compress: zstd}
  - {name: posts, count: 50, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 20, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 30, records: true, dids: 10000}
expect: {worst_p99: 100ms, settle: 2m, replays: 1, replay_readers: 4}
