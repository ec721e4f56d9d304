# Imports and floods must not delay anyone else.
name: fairness
network: {hosts: 500, accounts: 50000}
load: {rate: 2000, duration: 40s}
misbehaviour:
  - {kind: import, records: 20000, at: 5s}
  - {kind: flood, variant: forgeries, rate: 5000, at: 10s, for: 10s}
  - {kind: flood, variant: unknown_dids, rate: 5000, at: 20s, for: 10s}
  - {kind: import, variant: batches, records: 20000, at: 25s}
  - {kind: flood, variant: crawl_requests, rate: 2000, at: 30s, for: 8s}
relay: {flags: [--plc-unlimited]}
expect: {worst_p99: 250ms, memory: 1GB}
