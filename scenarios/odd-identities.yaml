# DIDs and moves are published 45 s after their first events, and the accounts write no more. Other endpoints have a path.
name: odd-identities
network: {hosts: 100, accounts: 10000}
load: {rate: 500, duration: 55s}
misbehaviour:
  - {kind: late, count: 20, delay: 45s, at: 2s, over: 4s}
  - {kind: endpoint, count: 20, at: 2s, over: 40s}
relay: {flags: [--plc-unlimited]}
expect: {worst_p99: 250ms}
