# An hour on three machines, with trimming and rewriting. On separate machines the faults and the upgrade come from outside.
# `driftsim run` draws the faults itself. Start with the older program as --relay-bin, and restart each node in turn with the newer.
# A node needs 25 GB of disk, with the room to restore a snapshot.
name: soak
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 1h}
relay:
  retention: 10m
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 3, cores: 8}
machines: {network: 4, consumers: 2, cores: 8}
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
random_faults: {gap: 4s, for: 3s, second: 0.2}
expect: {p99: 0s, settle: 5m, replays: 3}
