# Clients connect at old cursors and hang up, while a real laggard catches up.
name: hang-ups
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 2000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB]}
consumers: [{name: live, count: 1}, {name: laggard, count: 1, join: 20s, behind: 18s}]
strangers:
  - {kind: hang_up, count: 640, at: 15s}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
