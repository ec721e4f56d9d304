# Forty consumers of all records replay a backlog, each from its own place, on an edge that has no room to keep what it renders. It needs 28 cores.
name: crowd-laggards
network: {hosts: 1000, accounts: 500000, tls: true}
load: {backlog: 1000000, rate: 6000, duration: 45s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB, --rewrite-after=5s]
  nodes:
    - {roles: [ingest, store, sequencer], cores: 10}
    - {roles: [edge], cores: 4, flags: [--max-disk=100MB]}
consumers:
  - {name: whole, worst_p99: 100ms}
  - {name: records, records: true, worst_p99: 100ms}
  - {name: late, count: 40, records: true, join: 20s, behind: 38s, spread: true}
expect: {replays: 0}
