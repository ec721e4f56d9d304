# One node of two cores drains a backlog from known accounts under TLS. drain-one and drain-three differ only in that. Each needs 10 cores.
name: drain-one
network: {hosts: 1000, accounts: 300000, largest_host: 3000, tls: true, replay_memory: 4GiB, replay_disk: 0}
load: {backlog: 500000, rate: 1000, duration: 1s}
relay:
  nodes: [{count: 1, cores: 2}]
  flags: [--directory-mirror, --plc-unlimited, --memory=6GiB]
consumers: [{name: shard, count: 3, shards: 3}]
expect: {known_identities: true, replays: 0}
