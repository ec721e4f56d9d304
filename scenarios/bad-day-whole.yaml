# For many machines: everything going wrong, with 300 consumers of whole frames. Start the relay with --directory-mirror --plc-unlimited --retention 4m.
# Give each consumer a machine of its own, or nearly: two that share a machine and an edge share one link.
# Destroy a machine of each role between 60 s and 240 s. At 270 s cut the power to the whole relay, and start it a minute later.
name: bad-day-whole
network: {hosts: 30000, accounts: 15000000, largest_host: 200000}
load: {backlog: 30000, rate: 6000, duration: 8m}
relay: {flags: [--directory-mirror, --plc-unlimited], retention: 4m}
consumers:
  - {name: live, count: 260}
  - {name: laggard, count: 40, join: 90s, behind: 90s, spread: true}
misbehaviour:
  - {kind: huge_repo, size: 2GB, rate: 2, at: 30s, for: 3m}
  - {kind: host, variant: flap, count: 100, at: 10s, over: 4m}
  - {kind: chain, count: 500, at: 10s, over: 4m}
  - {kind: migrate, count: 1000, at: 10s, over: 4m}
  - {kind: forgery, count: 1000, at: 10s, over: 4m}
expect: {worst_p99: 2s, outage: true, settle: 10m, replays: 1}
