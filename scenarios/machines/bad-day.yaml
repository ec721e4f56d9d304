# The whole target with everything going wrong. For a bucket, add -- --archive s3://BUCKET/PREFIX.
# Degrade one machine from 30 s to 150 s. Destroy a machine of each role between 150 s and 240 s, and cut the bucket off for a while.
# At 330 s cut the power to the whole relay, and start it a minute later.
name: bad-day
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 9m}
relay:
  retention: 6m
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 5, cores: 8}
    - {count: 3, cores: 8, roles: [ingest, store, edge]}
machines: {network: 4, consumers: 11}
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
  - {kind: greed, count: 6, window: 256MiB, at: 20s, over: 3m, for: 30s}
  - {kind: directory, variant: down, at: 270s, for: 20s}
expect: {worst_p99: 2s, caught_up_p99: 2s, waits_for_directory: true, outage: true, exported: 7GB, settle: 10m, replays: 1}
