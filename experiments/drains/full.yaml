# The bad day at its full size, cut down to its kill of all.
name: full
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true, replay_memory: 4GiB, replay_disk: 3GiB}
load: {backlog: 30000, rate: 6000, duration: 170s}
relay:
  retention: 6m
  flags: [--directory-mirror, --memory=6GiB]
  bucket: true
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"}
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
  - {name: late-whole, count: 4, compress: deflate, join: 20s, behind: 10s, spread: true}
  - {name: late-records, count: 24, records: true, compress: deflate, join: 20s, behind: 10s, spread: true}
  - {name: late-posts, count: 12, records: true, collections: [app.bsky.feed.post], join: 20s, behind: 10s, spread: true}
misbehaviour:
  - {kind: host, variant: flap, count: 100, at: 5s, over: 30s}
  - {kind: chain, count: 500, at: 5s, over: 30s}
  - {kind: migrate, count: 1000, at: 5s, over: 30s}
  - {kind: greed, count: 2, window: 128MiB, at: 5s, over: 10s, for: 15s}
faults:
  - {kind: kill, target: all, at: 45s, for: 40s}
expect: {worst_p99: 2s, caught_up_p99: 2s, exported: 7GB, settle: 1m, replays: 0}
