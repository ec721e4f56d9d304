# An hour's backlog on 30,000 hosts, under the mixed crowd. It takes 15 GB of disk on each machine of hosts, and 120 GB for each copy in the relay.
name: hour-backlog
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true, replay_disk: 18GiB}
load: {backlog: 21600000, backlog_span: 1h, rate: 6000, duration: 20s}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 5, cores: 8}
    - {count: 3, cores: 8, roles: [ingest, store, edge]}
machines: {network: 8, consumers: 11, cores: 8}
consumers:
  - {name: whole, count: 15}
  - {name: deflated, count: 15, compress: deflate}
  - {name: records, count: 54, records: true}
  - {name: deflated-records, count: 90, records: true, compress: deflate}
  - {name: zstd, count: 36, records: true, compress: zstd}
  - {name: posts, count: 45, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 18, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 27, records: true, dids: 10000}
expect: {settle: 5m, replays: 0}
