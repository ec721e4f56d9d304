# Accounts move, break their chains and are fetched while the whole relay is killed, twice.
name: trouble-and-outage
network: {hosts: 500, accounts: 50000}
load: {rate: 1000, duration: 45s}
relay:
  nodes: [{count: 3}]
misbehaviour:
  - {kind: migrate, count: 270, at: 3s, over: 35s}
  - {kind: identity, count: 80, at: 3s, over: 35s}
  - {kind: chain, count: 100, at: 3s, over: 35s}
  - {kind: status, count: 60, at: 3s, over: 35s}
  - {kind: export, count: 80, at: 3s, over: 35s}
  - {kind: host, variant: backup, count: 35, at: 3s, over: 35s}
  - {kind: host, variant: restart_seq, count: 35, at: 3s, over: 35s}
faults:
  - {kind: kill, target: all, at: 10s, for: 6s}
  - {kind: kill, target: all, at: 28s, for: 2s}
