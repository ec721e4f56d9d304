# An account with a 2 GB repository skips commits and keeps writing. That begins once the node has rewritten
# its first segments, which takes 180 MB whatever the repository's size.
name: refetch
network: {hosts: 2000, accounts: 200000}
load: {backlog: 2000, rate: 6000, duration: 130s}
relay:
  flags: [--directory-mirror, --plc-unlimited]
misbehaviour:
  - {kind: huge_repo, size: 2GB, rate: 2, at: 60s, for: 60s}
expect: {worst_p99: 250ms, settle: 3m, resyncs: 1, memory: 1300MB, memory_growth: 128MB}
