# With flow, known accounts are as prompt as ever through an outage of the directory. Old hosts may be relayed meanwhile.
name: directory-flow
network: {hosts: 100, accounts: 2000}
load: {backlog: 20000, rate: 1000, duration: 30s}
relay:
  flags: [--directory-outage=flow]
misbehaviour:
  - {kind: directory, variant: down, at: 8s, for: 12s}
  - {kind: migrate, count: 90, at: 1s, over: 25s}
expect: {worst_p99: 2s}
