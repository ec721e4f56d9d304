# Three nodes and a small network, to watch. It runs until Ctrl-C, or for four hours.
name: demo
network: {hosts: 20, accounts: 500, real_repos: true, repo_records: 50, directory_ops: 5, directory_round_trip: 100ms, replay_memory: 128MB, replay_disk: 0}
load: {rate: 500, duration: 4h}
relay:
  nodes: [{count: 3}]
  retention: 2m
  revive_after: 30s
  flags: [--keep-records=all]
consumers: [{name: live, count: 3}]
expect: {settle: 5s}
