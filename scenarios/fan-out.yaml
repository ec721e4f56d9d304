# One edge serves 300 live consumers. Raise --rate to what the machine's readers can take.
name: fan-out
network: {hosts: 500, accounts: 20000}
load: {rate: 2000, duration: 30s}
relay:
  flags: [--plc-unlimited]
  nodes:
    - {roles: [ingest, store, sequencer]}
    - {roles: [edge]}
consumers: [{name: live, count: 300}]
expect: {worst_p99: 100ms}
