# A lone node has no peer to tell it that its clock has jumped. It needs the relay that `make shifted` builds.
name: clock-alone
network: {hosts: 100, accounts: 5000}
load: {rate: 500, duration: 10s}
relay: {retention: 1h}
faults:
  - {kind: clock_jump, by: -1h, at: 2s, for: 2s}
  - {kind: clock_jump, by: 24h, at: 6s, for: 2s}
