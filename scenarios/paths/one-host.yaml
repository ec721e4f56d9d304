# A backlog that comes from one host.
name: one-host
network: {hosts: 1000, accounts: 20000}
load: {backlog: 300000, one_host: true, rate: 1000, duration: 2s}
relay:
  nodes: [{cores: 8}]
