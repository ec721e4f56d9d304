# The drain of a backlog gives the capacity of 24 machines. The consumers take shards, so that none of them is the limit.
# No host is large, since one host is read by one node.
name: capacity-24
network: {hosts: 4000, accounts: 100000, largest_host: 2000, replay_memory: 6GiB, replay_disk: 0, tls: true}
load: {backlog: 3000000, rate: 3000, duration: 3s}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 3, cores: 4, roles: [sequencer]}
    - {count: 15, cores: 2, roles: [ingest, store]}
    - {count: 6, cores: 2, roles: [edge]}
machines: {network: 6, consumers: 6}
consumers: [{name: shard, count: 6, shards: 6}]
expect: {replays: 0}
