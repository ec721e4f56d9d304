# Two hundred relay processes at a low rate.
name: many-nodes
network: {hosts: 2000, accounts: 20000}
load: {rate: 200, duration: 60s}
relay:
  env: {GOMAXPROCS: "2"}
  nodes:
    - {count: 3, roles: [sequencer]}
    - {count: 30, roles: [store]}
    - {count: 67, roles: [ingest]}
    - {count: 100, roles: [edge]}
consumers: [{name: live, count: 100}]
