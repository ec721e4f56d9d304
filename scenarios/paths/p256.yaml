# A backlog from accounts that all sign with P-256.
name: p256
network: {hosts: 1000, accounts: 20000, p256_share: 1}
load: {backlog: 300000, rate: 1000, duration: 2s}
relay:
  nodes: [{cores: 8}]
