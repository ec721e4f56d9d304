# Hosts leave a large fragmented message unfinished.
name: unfinished-messages
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 200, record_bytes: 70000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB]}
strangers:
  - {kind: unfinished_fragments, count: 3000, at: 5s, size: 4.9MB}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
