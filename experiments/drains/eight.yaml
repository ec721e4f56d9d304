# The nodes and live consumers of scenarios/bad-day.yaml drain a backlog, with no other trouble.
name: eight
network: {hosts: 2000, accounts: 1000000, largest_host: 12000, tls: true, replay_memory: 4GiB}
load: {backlog: 400000, backlog_span: 10m, rate: 3000, duration: 1s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=6GiB]
  nodes:
    - {count: 5, cores: 3}
    - {count: 3, cores: 2, roles: [ingest, store, edge]}
consumers:
  - {name: whole, count: 13}
  - {name: deflated, count: 13, compress: deflate}
  - {name: records, count: 47, records: true}
  - {name: deflated-records, count: 78, records: true, compress: deflate}
  - {name: zstd, count: 31, records: true, compress: zstd}
  - {name: posts, count: 39, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 16, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 23, records: true, dids: 10000}
expect: {worst_p99: 2s, caught_up_p99: 2s, replays: 0}
