# The directory's stream goes down, and later stalls while it answers pings. Polls must keep P3 and P4 within the limit on /export.
name: directory-stream
network: {hosts: 200, accounts: 20000}
load: {rate: 1000, duration: 45s}
misbehaviour:
  - {kind: directory, variant: stream_down, at: 3s, for: 12s}
  - {kind: directory, variant: stalled, at: 25s, for: 15s}
  - {kind: migrate, variant: unannounced_same_key, count: 400, at: 1s, over: 42s}
expect: {worst_p99: 2s}
