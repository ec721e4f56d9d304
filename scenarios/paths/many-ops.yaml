# A backlog in which every commit has 200 ops.
name: many-ops
network: {hosts: 1000, accounts: 20000}
load: {backlog: 10000, ops: 200, rate: 20, duration: 2s}
relay:
  nodes: [{cores: 8}]
