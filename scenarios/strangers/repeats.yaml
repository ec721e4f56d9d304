# Hosts send one valid commit again and again under new seqs, which would fill the disk several times.
name: repeats
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 1000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB, --max-disk, 1GB]}
misbehaviour:
  - {kind: greed, variant: repeats, count: 10, at: 5s, for: 20s, rate: 100, size: 100KB}
  - {kind: greed, variant: repeats, count: 1, at: 10s, for: 4s, rate: 1000, size: 1MB}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
