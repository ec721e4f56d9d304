# Two voters of three hang for a second. An edge whose link has little room to spare must then get back to the head.
name: full-link
network: {hosts: 500, accounts: 100000, largest_host: 1500}
load: {backlog: 2000, rate: 10000, duration: 24s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=8GiB]
  nodes: [{count: 3, cores: 4, roles: [ingest, store, sequencer]}, {count: 1, cores: 4, roles: [edge]}]
consumers: [{name: whole}, {name: records, count: 3, records: true}]
faults:
  - {kind: narrow_link, target: edge, rate: 55MB, at: 1s, for: 23s}
  - {kind: pause, target: 0, at: 4s, for: 1s}
  - {kind: pause, target: 1, at: 4s, for: 1s}
expect: {worst_p99: 2s, replays: 0}
