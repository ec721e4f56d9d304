# bench-full while segments are being written, as they are in any drain of over half a minute: `make bench-segments`.
name: bench-segments
# The hosts keep three quarters of replay_memory, which must hold every commit.
network: {hosts: 1000, accounts: 15000000, tls: true, replay_memory: 10GiB, replay_disk: 0}
load: {backlog: 1200000, rate: 6000, duration: 10s}
relay:
  nodes: [{cores: 8}]
  flags: [--directory-mirror, --rewrite-after=1s]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
# One TLS connection carries about 200,000 frames a second, so two share the feed.
consumers: [{name: shard, count: 2, shards: 2}]
expect: {known_identities: true, replays: 0}
