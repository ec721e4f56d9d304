# Ten hosts write valid records of 1 MB, at 100 MB/s in all, which would fill the disk twice.
name: large-records-many
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 1000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB, --max-disk, 1GB]}
misbehaviour:
  - {kind: greed, variant: large_records, count: 10, at: 5s, for: 20s, rate: 10}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
