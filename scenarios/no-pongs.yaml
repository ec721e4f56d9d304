# Half of the hosts never answer a ping, and most of them are quiet. The report should show one connection for each host, or two if it is one of those and has sent events.
name: no-pongs
network: {hosts: 200, accounts: 2000}
load: {backlog: 200, rate: 20, duration: 40s}
misbehaviour:
  - {kind: deaf, count: 100, at: 1s}
