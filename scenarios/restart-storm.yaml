# The relay is down while 30,000 hosts write 600,000 commits, a 36th of an hour's backlog.
# Four nodes share the hosts, because a process may be limited to 20,000 open files.
name: restart-storm
network: {hosts: 30000, accounts: 300000}
load:
  backlog: 30000
  phases:
    - {rate: 6000, duration: 12s}
    - {rate: 30000, duration: 20s}
    - {rate: 6000, duration: 60s}
relay:
  nodes: [{count: 3}, {roles: [ingest]}]
  flags: [--directory-mirror, --plc-unlimited]
faults: [{kind: kill, target: all, at: 10s, for: 23s}]
expect: {connect_within: 10s, caught_up_p99: 2s, known_identities: true, memory: 2500MB}
