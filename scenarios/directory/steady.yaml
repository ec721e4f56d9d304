# A node with default flags, at a directory that is 100 ms away and has five operations a second.
# It outlasts the burst of requests that a new node has saved up.
name: real-directory
network: {hosts: 20, accounts: 300, directory_ops: 5, directory_round_trip: 100ms}
load: {rate: 50, duration: 310s}
relay:
  flags: []
consumers: [{name: live, count: 1}]
expect: {worst_p99: 2s, replays: 0}
