# An edge in another region stays in service while its round trip grows from 30 to 130 ms.
name: zones-far-edge
network: {hosts: 100, accounts: 5000}
load: {rate: 500, duration: 40s}
relay:
  nodes:
    - {count: 3, zones: [a, b, c], round_trip: 2ms}
    - {roles: [edge], zones: [far], round_trip: 30ms}
consumers:
  - {name: live, count: 4}
  - {name: records, count: 4, records: true}
faults:
  - {kind: long_route, target: 3, by: 100ms, at: 10s, for: 25s, harmless: true}
expect: {worst_p99: 2s}
