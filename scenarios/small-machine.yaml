# One node on two cores.
name: small-machine
network: {hosts: 3000, accounts: 200000}
load: {rate: 2000, duration: 1m}
relay:
  nodes: [{cores: 2}]
consumers: [{name: live, count: 10}]
expect: {worst_p99: 2s}
