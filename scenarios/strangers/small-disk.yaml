# One host writes valid records of 1 MB at 300 MB/s, which would fill the disk in a second.
name: small-disk
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 500, duration: 20s}
relay: {flags: [--plc-unlimited, --memory, 1GiB, --max-disk, 300MB]}
misbehaviour:
  - {kind: greed, variant: large_records, at: 5s, for: 5s, rate: 300}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
