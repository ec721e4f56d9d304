# machines/bad-day on one machine of 32 cores. The leader has every role, and a kill of all stands in for the power cut.
name: bad-day
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true, replay_memory: 4GiB, replay_disk: 3GiB}
load: {backlog: 30000, rate: 6000, duration: 9m}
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
  - {name: late-whole, count: 4, compress: deflate, join: 90s, behind: 90s, spread: true}
  - {name: late-records, count: 24, records: true, compress: deflate, join: 90s, behind: 90s, spread: true}
  - {name: late-posts, count: 12, records: true, collections: [app.bsky.feed.post], join: 90s, behind: 90s, spread: true}
misbehaviour:
  - {kind: huge_repo, size: 2GB, rate: 2, at: 30s, for: 3m}
  - {kind: host, variant: flap, count: 100, at: 10s, over: 4m}
  - {kind: chain, count: 500, at: 10s, over: 4m}
  - {kind: migrate, count: 1000, at: 10s, over: 4m}
  - {kind: forgery, count: 1000, at: 10s, over: 4m}
  - {kind: flood, count: 6, at: 20s, over: 3m, for: 30s}
  - {kind: greed, count: 6, window: 128MiB, at: 20s, over: 3m, for: 30s}
  - {kind: directory, variant: down, at: 270s, for: 20s}
faults:
  - {kind: lossy_link, target: follower, at: 30s, for: 2m}
  - {kind: empty_disk, target: leader, at: 160s, for: 1m}
  - {kind: empty_disk, target: 7, at: 230s, for: 1m}
  - {kind: bucket_down, at: 200s, for: 40s}
  - {kind: kill, target: all, at: 330s, for: 1m}
expect: {worst_p99: 2s, caught_up_p99: 2s, waits_for_directory: true, exported: 7GB, settle: 10m, replays: 1}
