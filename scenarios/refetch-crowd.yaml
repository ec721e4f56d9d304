# As refetch, while 300 consumers of the second version get its records. They leave with the load, and the rest takes five minutes.
name: refetch-crowd
network: {hosts: 2000, accounts: 200000}
load: {backlog: 2000, rate: 6000, duration: 2m}
relay:
  flags: [--directory-mirror, --plc-unlimited]
consumers:
  - {name: whole, count: 1}
  - {name: records, count: 3, records: true}
apps:
  - {name: everything, crowd: 299}
misbehaviour:
  - {kind: huge_repo, size: 2GB, rate: 2, at: 40s, for: 75s}
expect: {worst_p99: 250ms, settle: 3m, resyncs: 1, memory_growth: 256MB}
