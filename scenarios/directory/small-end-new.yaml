# small-end in its first days, while most accounts are unknown. Measure from 30 to 65 s.
name: small-end-new
network: {hosts: 2000, accounts: 1000000, tls: true, directory_ops: 3, directory_round_trip: 100ms}
load: {rate: 400, duration: 70s}
relay:
  nodes: [{cores: 2}]
  flags: [--memory=3GiB]
consumers: [{name: whole, count: 10}]
expect: {p99: 0s, replays: 0}
