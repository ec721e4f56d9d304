# Clients come back at once with a cursor that has expired.
name: expired-cursor
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 1000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB], retention: 5s}
strangers:
  - {kind: expired_cursor, count: 10, at: 15s}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
