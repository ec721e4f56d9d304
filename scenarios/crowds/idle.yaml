# 10,000 consumers that get nothing. Compare its CPU time and memory with a run without them. It needs 24 cores.
name: crowd-idle
network: {hosts: 1000, accounts: 3000000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 40s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  nodes:
    - {roles: [ingest, store, sequencer], cores: 6}
    - {roles: [edge], cores: 4}
consumers:
  - {name: whole, worst_p99: 100ms}
  - {name: records, records: true, worst_p99: 100ms}
  - {name: idle, count: 10000, records: true, dids: 1, unknown_dids: true, patience: 90s}
expect: {replays: 0}
