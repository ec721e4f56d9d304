# Nine hosts in ten are unreachable for a minute, and their backlog then drains under the crowd of records.
# Read the rate from the timeline. Only the other hosts' commits are timed. It needs about 24 cores.
name: drain-crowd
network: {hosts: 1000, accounts: 200000, largest_host: 2000, tls: true, replay_memory: 3GiB}
load: {backlog: 30000, rate: 6000, duration: 120s}
relay:
  flags: [--directory-mirror, --memory=13GiB]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"}
  nodes: [{count: 3, cores: 4}]
consumers:
  - {name: witness}
  - {name: records, count: 60, records: true}
  - {name: deflated-records, count: 100, records: true, compress: deflate}
  - {name: zstd, count: 40, records: true, compress: zstd}
  - {name: posts, count: 50, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 20, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 30, records: true, dids: 10000}
misbehaviour: [{kind: host, variant: vanish, count: 900, at: 5s, for: 60s}]
expect: {worst_p99: 2s, replays: 0}
