# A thousand consumers connect at cursor 0 and never read, ten stall and read again, and 300 reconnect at once.
name: stalled
network: {hosts: 500, accounts: 20000}
load: {rate: 1000, duration: 55s}
relay:
  flags: [--plc-unlimited]
  nodes:
    - {roles: [ingest, store, sequencer]}
    - {roles: [edge]}
consumers:
  - {name: live, count: 300, reconnect_at: [25s]}
  - {name: deaf, count: 1000, join: 10s, cursor: 0, never_reads: true}
  - {name: stalled, count: 10, join: 5s, cursor: 0, stall: 40s}
expect: {worst_p99: 250ms}
