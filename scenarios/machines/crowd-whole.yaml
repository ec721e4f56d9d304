# 300 consumers of the whole feed, deflated, on 76 cores.
# To time the loss of a machine, destroy one during the load: the limit is then 2 s, which --worst-p99 sets.
name: crowd-whole
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 2m}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 3, cores: 4, roles: [ingest, store, sequencer]}
    - {count: 1, cores: 4, roles: [ingest, store]}
    - {count: 20, cores: 3, roles: [edge]}
machines: {network: 4, consumers: 31}
consumers:
  - {name: deflated, count: 300, compress: deflate}
expect: {worst_p99: 100ms, settle: 2m, replays: 1, replay_readers: 20}
