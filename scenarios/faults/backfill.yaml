# Applications backfill and go on live, through every kind of break in an account's chain, while nodes fail during the import and after it.
name: backfill
network: {hosts: 40, accounts: 1000, web_accounts: 3}
load: {rate: 200, duration: 40s}
relay:
  nodes: [{count: 3}]
  flags: [--keep-records=all]
consumers: [{name: live, count: 2}]
apps:
  - {name: everything, backfill: true}
  - {name: posts, backfill: true, collections: [app.bsky.feed.post]}
  - {name: late, backfill: true, afterwards: true}
misbehaviour:
  - {kind: migrate, count: 16, at: 2s, over: 30s}
  - {kind: identity, count: 10, at: 2s, over: 30s}
  - {kind: chain, count: 15, at: 2s, over: 30s}
  - {kind: status, count: 10, at: 2s, over: 30s}
redactions: [25s]
faults:
  - {kind: kill, target: leader, at: 6s, for: 2s}
  - {kind: pause, target: follower, at: 18s, for: 2s}
  - {kind: kill, target: follower, at: 30s, for: 2s}
expect: {p99: 0s}
