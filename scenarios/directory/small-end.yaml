# One node of two cores with default flags, at the public network's rate.
# Every account is known after a minute. Measure from 85 to 125 s, and the idle node from 190 to 210 s. The kill times a start.
name: small-end
network: {hosts: 2000, accounts: 12000, tls: true, directory_ops: 3, directory_round_trip: 100ms}
load:
  phases: [{rate: 400, duration: 130s}, {rate: 0.1, duration: 85s}, {rate: 400, duration: 20s}]
relay:
  nodes: [{cores: 2}]
  flags: [--memory=3GiB] # about the default on a machine of 4 GB
consumers: [{name: whole, count: 10}]
faults: [{kind: kill, target: all, at: 219s, for: 1s}]
expect: {p99: 0s, replays: 0}
