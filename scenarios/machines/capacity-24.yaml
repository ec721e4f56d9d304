# The drain of a backlog gives the capacity of 24 machines. Each edge serves one shard, so that no consumer is the limit.
# No host is large, since one host is read by one node.
name: capacity-24
network: {hosts: 4000, accounts: 100000, largest_host: 2000, replay_memory: 6GiB, replay_disk: 0, tls: true}
load: {backlog: 3000000, rate: 3000, duration: 3s}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 3, cores: 4, roles: [sequencer]}
    - {count: 13, cores: 2, roles: [ingest, store]}
    - {count: 8, cores: 2, roles: [ingest, store, edge]}
machines: {network: 6, consumers: 8}
consumers: [{name: shard, count: 8, shards: 8}]
expect: {replays: 0}
