# Three nodes and a small network, to watch. It runs until Ctrl-C, or for four hours.
name: demo
network: {hosts: 200, accounts: 20000, directory_ops: 5, directory_round_trip: 100ms, replay_memory: 128MB, replay_disk: 0}
load: {rate: 500, duration: 4h}
relay:
  nodes: [{count: 3}]
  retention: 2m
  revive_after: 30s
  flags: [--keep-records=app.bsky.feed.post]
consumers: [{name: live, count: 3}]
expect: {settle: 5s}
