# The directory is out of reach, for a moment and then for long, while accounts move and their old hosts write on.
# The feed waits, nothing of an old host goes out, and no consumer is closed.
name: directory
network: {hosts: 200, accounts: 20000}
load: {rate: 1000, duration: 25s}
relay:
  nodes: [{count: 3}]
apps: [{name: live}]
misbehaviour:
  - {kind: directory, variant: down, at: 3s, for: 2s}
  - {kind: directory, variant: down, at: 9s, for: 12s}
  - {kind: migrate, count: 270, at: 1s, over: 22s}
expect: {p99: 0s}
