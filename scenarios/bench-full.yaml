# The headline benchmark: `make bench-full`. The backlog is made beforehand and held in memory, so the generator is not the limit.
# Its drain gives capacity, and the steady load after it gives latency and the cost at an ordinary rate.
name: bench-full
# The hosts keep three quarters of replay_memory, which must hold every commit.
network: {hosts: 1000, accounts: 15000000, tls: true, replay_memory: 10GiB, replay_disk: 0}
load: {backlog: 1200000, rate: 6000, duration: 10s}
relay:
  nodes: [{cores: 8}]
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
# One TLS connection carries about 200,000 frames a second, so two share the feed.
consumers: [{name: shard, count: 2, shards: 2}]
expect: {known_identities: true, replays: 0}
