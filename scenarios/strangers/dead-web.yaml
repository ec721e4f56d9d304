# Hosts send events as fast as they are read, for a did:web account whose site answers 503.
name: dead-web
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 1000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB]}
strangers:
  - {kind: dead_web, count: 130, at: 5s, size: 50KB}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
