# Three nodes carry the peak rate for two minutes.
name: three-nodes
network: {hosts: 2000, accounts: 200000}
load: {rate: 6000, duration: 2m}
relay:
  nodes: [{count: 3}]
consumers: [{name: live, count: 10}]
expect: {worst_p99: 2s}
