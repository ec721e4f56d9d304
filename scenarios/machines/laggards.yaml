# Forty laggards of the mixed crowd, spread over a log of 4 million events, which takes 11 GB on each store. Leave each 4 GiB of memory.
# Compare the live p99 before 12 minutes with that after. For a bucket, add -- --archive s3://BUCKET/PREFIX.
name: laggards
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 20m}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 3, cores: 4, roles: [ingest, sequencer]}
    - {count: 4, cores: 4, roles: [store]}
    - {count: 8, cores: 4, roles: [edge]}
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
  - {name: late-whole, count: 4, compress: deflate, join: 12m, behind: 12m, spread: true}
  - {name: late-records, count: 24, records: true, compress: deflate, join: 12m, behind: 12m, spread: true}
  - {name: late-posts, count: 12, records: true, collections: [app.bsky.feed.post], join: 12m, behind: 12m, spread: true}
expect: {worst_p99: 2s, settle: 5m, replays: 0}
