# Each host's status must show that it is out of reach and why, and the last event that was refused.
name: host-status
network: {hosts: 100, accounts: 5000}
load: {rate: 300, duration: 35s}
relay:
  nodes: [{count: 3}]
misbehaviour:
  - {kind: host, variant: vanish, count: 2, at: 3s, for: 10s}
  - {kind: host, variant: html, count: 2, at: 3s, for: 10s}
  - {kind: host, variant: half_open, count: 2, at: 3s, for: 30s}
  - {kind: host, variant: relay, at: 3s}
  - {kind: forgery, count: 10, at: 2s, over: 2s}
  - {kind: migrate, variant: at_rest, count: 4, at: 2s, over: 2s}
expect: {host_status: true}
