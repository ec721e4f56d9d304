# Every kind of misbehaviour of hosts and accounts, several times each.
name: misbehaving-hosts
network: {hosts: 500, accounts: 50000, web_accounts: 5}
load: {rate: 2000, duration: 45s}
relay:
  nodes: [{count: 3}]
consumers: [{name: live, count: 3}]
misbehaviour:
  - {kind: migrate, count: 40, at: 3s, over: 30s}
  - {kind: identity, count: 20, at: 3s, over: 30s}
  - {kind: chain, count: 25, at: 3s, over: 30s}
  - {kind: status, count: 15, at: 3s, over: 30s}
  - {kind: export, count: 8, at: 3s, over: 30s}
  - {kind: host, count: 22, at: 3s, over: 30s}
  - {kind: habit, count: 27, at: 3s, over: 30s}
  - {kind: forgery, count: 25, at: 3s, over: 30s}
expect: {worst_p99: 2s}
