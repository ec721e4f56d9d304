# Forty consumers start at different points of the log while 260 stay live.
# Compare the timeline's latency and memory before and after they join.
name: laggards
network: {hosts: 500, accounts: 20000}
load: {rate: 1500, duration: 100s}
relay:
  flags: [--plc-unlimited]
  nodes:
    - {roles: [ingest, store, sequencer]}
    - {roles: [edge]}
consumers:
  - {name: live, count: 260}
  - {name: laggard, count: 40, join: 70s, behind: 70s, spread: true}
expect: {worst_p99: 250ms}
