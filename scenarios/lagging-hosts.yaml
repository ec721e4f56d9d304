# Streams that are whole but late, and hosts whose answers trail their stream. Neither may cost a commit.
name: lagging-hosts
network: {hosts: 100, accounts: 2000}
load: {rate: 200, duration: 100s}
relay:
  flags: [--sweep-interval=10s]
misbehaviour:
  - {kind: lag, variant: late_stream, count: 3, at: 3s, over: 3s, for: 45s}
  - {kind: lag, variant: stale_head, count: 5, at: 3s, over: 10s, for: 60s}
expect: {worst_p99: 2s, settle: 3m}
