# A rolling upgrade under the full load. Start with the older program as --relay-bin, and restart each node in turn with the newer.
name: upgrade
network: {hosts: 30000, accounts: 15000000, largest_host: 200000}
load: {backlog: 30000, rate: 6000, duration: 5m}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {count: 3, cores: 4}
machines: {network: 4, consumers: 1}
consumers:
  - {name: whole, count: 3}
expect: {worst_p99: 2s, settle: 2m, replays: 1}
