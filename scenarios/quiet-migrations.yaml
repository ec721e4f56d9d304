# Ten thousand accounts move with no commit in flight, and their old hosts go on writing. None may cost a #sync.
name: quiet-migrations
network: {hosts: 2000, accounts: 200000}
load: {rate: 6000, duration: 60s}
relay:
  nodes: [{count: 3}]
misbehaviour:
  - {kind: migrate, variant: at_rest, count: 10000, at: 5s, over: 45s}
expect: {worst_p99: 2s}
