# machines/soak on one machine. Give it --upgrade-from, so that it begins with a rolling upgrade.
name: soak
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true, replay_disk: 5GiB}
load: {backlog: 30000, rate: 6000, duration: 1h}
relay:
  retention: 10m
  flags: [--directory-mirror, --memory=13GiB]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"}
  nodes:
    - {count: 3, cores: 4}
consumers:
  - {name: whole, count: 2}
  - {name: deflated, compress: deflate}
  - {name: records, count: 3, records: true}
  - {name: deflated-records, count: 3, records: true, compress: deflate}
  - {name: zstd, count: 3, records: true, compress: zstd}
  - {name: posts, count: 3, records: true, compress: deflate, collections: [app.bsky.feed.post]}
  - {name: graph, count: 3, records: true, collections: ["app.bsky.graph.*"]}
  - {name: accounts, count: 3, records: true, dids: 10000}
  - {name: late, count: 4, records: true, join: 50m, behind: 8m, spread: true}
misbehaviour:
  - {kind: host, variant: flap, count: 300, at: 1m, over: 55m}
  - {kind: chain, count: 1000, at: 1m, over: 55m}
  - {kind: migrate, count: 1000, at: 1m, over: 55m}
  - {kind: forgery, count: 1000, at: 1m, over: 55m}
faults: [{kind: rolling_restart, at: 10s, for: 3s}]
random_faults: {from: 1m, gap: 3s, for: 3s, second: 0.2}
expect: {p99: 0s, settle: 5m, replays: 3}
