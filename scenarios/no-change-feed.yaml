# The directory is a replica with no /export, and some accounts use did:web. Every event waits for a lookup.
name: no-change-feed
network: {hosts: 200, accounts: 20000, web_accounts: 60, directory_feed: none}
load: {rate: 1000, duration: 20s}
misbehaviour:
  - {kind: migrate, count: 90, at: 1s, over: 15s}
  - {kind: identity, count: 40, at: 1s, over: 15s}
  - {kind: web, count: 30, at: 1s, over: 12s, for: 3s}
expect: {worst_p99: 2s}
