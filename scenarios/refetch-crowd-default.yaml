# refetch-crowd with default flags, at a directory that is busy and 100 ms away.
# The gap comes once the node has rewritten its first segments, which takes 350 MB whatever the repository's size.
name: refetch-crowd-default
network: {hosts: 2000, accounts: 200000, directory_ops: 5, directory_round_trip: 100ms, replay_memory: 1GiB, replay_disk: 0}
load: {backlog: 2000, rate: 6000, duration: 150s}
consumers:
  - {name: whole, count: 1}
  - {name: records, count: 3, records: true}
apps:
  - {name: everything, crowd: 299}
misbehaviour:
  - {kind: huge_repo, size: 2GB, rate: 2, at: 70s, for: 75s}
expect: {worst_p99: 2s, settle: 3m, resyncs: 1, memory_growth: 256MB}
