# Clients announce a body and never send it, to a node with few files.
name: no-body
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 1000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB], nodes: [{open_files: 1024}]}
strangers:
  - {kind: no_body, count: 15000, at: 5s}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
