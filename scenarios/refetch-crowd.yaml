# As refetch, while 300 consumers of the second version get its records. They leave with the load, and the rest takes five minutes.
name: refetch-crowd
network: {hosts: 2000, accounts: 200000}
load: {backlog: 2000, rate: 6000, duration: 150s}
relay:
  flags: [--directory-mirror, --plc-unlimited]
consumers:
  - {name: whole, count: 1}
  - {name: records, count: 3, records: true}
apps:
  - {name: everything, crowd: 299}
misbehaviour:
  - {kind: huge_repo, size: 2GB, rate: 2, at: 70s, for: 75s} # by then the node has grown by itself, as it begins to write segments
expect: {worst_p99: 250ms, settle: 3m, resyncs: 1, memory_growth: 256MB}
