# Applications on the second version keep their copies through every kind of break in an account's chain, while nodes fail.
name: true-copy
network: {hosts: 200, accounts: 5000, web_accounts: 3}
load: {rate: 300, duration: 30s}
relay:
  nodes: [{count: 3}]
consumers: [{name: live, count: 2}]
apps:
  - {name: everything, zstd: true}
  - {name: posts, collections: [app.bsky.feed.post]}
  - {name: replay, afterwards: true}
misbehaviour:
  - {kind: migrate, count: 16, at: 2s, over: 20s}
  - {kind: identity, count: 10, at: 2s, over: 20s}
  - {kind: chain, count: 15, at: 2s, over: 20s}
  - {kind: status, count: 10, at: 2s, over: 20s}
  - {kind: export, count: 4, at: 2s, over: 20s}
faults:
  - {kind: kill, target: leader, at: 8s, for: 2s}
  - {kind: pause, target: follower, at: 15s, for: 2s}
  - {kind: kill, target: follower, at: 22s, for: 2s}
expect: {p99: 0s}
