# What the wait for the directory costs: it is near until 15 s, then 20 ms away, and from 25 s 100 ms away.
# Compare the timeline with that of a run with --directory-lag=1s.
name: fence
network: {hosts: 100, accounts: 2000}
load: {rate: 2000, duration: 35s}
relay:
  flags: [--plc-unlimited, --directory-lag=0s]
misbehaviour:
  - {kind: directory, variant: slow, delay: 20ms, at: 15s, for: 9900ms}
  - {kind: directory, variant: slow, delay: 100ms, at: 25s, for: 10s}
