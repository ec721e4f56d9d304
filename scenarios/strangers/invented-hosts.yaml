# Accounts move to hosts that do not exist.
name: invented-hosts
network: {hosts: 100, accounts: 50000}
load: {backlog: 100, rate: 1000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB]}
misbehaviour:
  - {kind: greed, variant: invented_host, count: 30000, at: 5s, over: 20s}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
