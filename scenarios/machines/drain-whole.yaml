# A total outage under 300 consumers of the whole feed, deflated.
# Kill every node of the relay at 20 s, and start them again two minutes later.
name: drain-whole
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 6m}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 3, cores: 4, roles: [ingest, store, sequencer]}
    - {count: 1, cores: 4, roles: [ingest, store]}
    - {count: 20, cores: 3, roles: [edge]}
machines: {network: 4, consumers: 31}
consumers:
  - {name: deflated, count: 300, compress: deflate}
expect: {outage: true, connect_within: 10s, settle: 2m, replays: 0}
