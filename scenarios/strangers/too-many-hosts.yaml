# A node with few files is given far more hosts.
name: too-many-hosts
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 1000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB], nodes: [{open_files: 1024}]}
strangers:
  - {kind: idle_host, count: 15000, at: 5s}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
