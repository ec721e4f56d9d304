# The ways of hosts other than the reference one, and what only a host's list of accounts shows.
name: real-hosts
network: {hosts: 100, accounts: 10000}
load: {rate: 1000, duration: 45s}
relay:
  flags: [--sweep-interval=20s]
misbehaviour:
  - {kind: software, count: 24, at: 3s, over: 25s}
  - {kind: software, variant: slow_export, rate: 100, at: 3s, for: 35s}
  - {kind: omission, count: 16, rate: 50, at: 3s, over: 25s}
  - {kind: omission, variant: empty_host, count: 2, at: 5s, for: 20s}
expect: {worst_p99: 2s, settle: 2m}
