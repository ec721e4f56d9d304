# The directory is slow, lags, limits its rate and goes down, while identities change.
# Latency may suffer, and nothing may be lost.
name: bad-directory
network: {hosts: 200, accounts: 20000}
load: {rate: 1000, duration: 45s}
misbehaviour:
  - {kind: directory, variant: slow, delay: 300ms, at: 3s, for: 5s}
  - {kind: directory, variant: lagging, delay: 2s, at: 13s, for: 5s}
  - {kind: directory, variant: rate_limit, rate: 50, at: 23s, for: 5s}
  - {kind: directory, variant: down, at: 33s, for: 5s}
  - {kind: migrate, count: 180, at: 1s, over: 40s}
  - {kind: identity, count: 80, at: 1s, over: 40s}
expect: {p99: 0s}
