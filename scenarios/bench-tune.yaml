# A shorter bench-full, for tuning: `make bench-tune`.
name: bench-tune
# The hosts keep three quarters of replay_memory, which must hold every commit.
network: {hosts: 1000, accounts: 3000000, tls: true, replay_memory: 7GiB, replay_disk: 0}
load: {backlog: 800000, rate: 6000, duration: 5s}
relay:
  nodes: [{cores: 8}]
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
# One TLS connection carries about 200,000 frames a second, so two share the feed.
consumers: [{name: shard, count: 2, shards: 2}]
expect: {known_identities: true, replays: 0}
