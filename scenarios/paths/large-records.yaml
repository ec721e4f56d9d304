# A backlog in which every record has 1 MB.
name: large-records
network: {hosts: 1000, accounts: 20000}
load: {backlog: 3000, record_bytes: 999000, ops: 1, rate: 10, duration: 2s}
relay:
  nodes: [{cores: 8}]
