# A backlog in which every commit is an account's first, and needs a lookup.
name: new-accounts
network: {hosts: 1000, accounts: 210000}
load: {backlog: 200000, new_accounts: true, rate: 1000, duration: 2s}
relay:
  nodes: [{cores: 8}]
