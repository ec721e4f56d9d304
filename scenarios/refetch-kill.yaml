# As refetch-crowd, and whichever reader sends the records is killed, once or twice. Only a kill may cause another export.
name: refetch-kill
network: {hosts: 2000, accounts: 200000}
load: {backlog: 2000, rate: 6000, duration: 120s}
relay:
  flags: [--directory-mirror, --plc-unlimited]
  nodes:
    - {count: 1, roles: [store, sequencer, edge]}
    - {count: 2, roles: [ingest]}
consumers:
  - {name: whole, count: 1}
  - {name: records, count: 3, records: true}
apps:
  - {name: everything, crowd: 299}
misbehaviour:
  - {kind: huge_repo, size: 2GB, rate: 2, at: 10s, for: 105s}
faults:
  - {kind: kill, target: 1, at: 45s, for: 3s}
  - {kind: kill, target: 2, at: 80s, for: 3s}
expect: {worst_p99: 2s, settle: 3m, resyncs: 1, exported: 6300MB}
