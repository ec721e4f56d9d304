# Ten thousand accounts move with no announcement, and their old hosts go on writing.
name: migrations
network: {hosts: 2000, accounts: 200000}
load: {rate: 6000, duration: 60s}
relay:
  nodes: [{count: 3}]
misbehaviour:
  - {kind: migrate, variant: unannounced_same_key, count: 10000, at: 5s, over: 45s}
expect: {worst_p99: 2s}
