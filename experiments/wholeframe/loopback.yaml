# Short enough to repeat: a drain for capacity, then the peak rate for latency.
name: whole-frame-loopback
network: {hosts: 500, accounts: 20000, replay_disk: 0, replay_memory: 2GiB}
load: {backlog: 150000, rate: 6000, duration: 10s}
relay:
  env: {GOMAXPROCS: "4"}
  nodes: [{count: 3}]
consumers: [{name: shard, count: 8, shards: 8}]
expect: {replays: 1}
