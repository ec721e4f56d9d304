# The drain of a backlog gives the capacity of 6 machines. The consumers take shards, so that none of them is the limit.
# No host is large, since one host is read by one node.
name: capacity-6
network: {hosts: 4000, accounts: 100000, largest_host: 2000, replay_memory: 6GiB, replay_disk: 0, tls: true}
load: {backlog: 800000, rate: 3000, duration: 3s}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 3, cores: 2, roles: [ingest, store, sequencer]}
    - {count: 3, cores: 2, roles: [ingest, store, edge]}
machines: {network: 2, consumers: 3}
consumers: [{name: shard, count: 3, shards: 3}]
expect: {replays: 0}
