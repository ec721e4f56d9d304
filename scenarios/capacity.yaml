# For several machines: the drain of a backlog gives a cluster's capacity. Eight consumers share the feed.
name: capacity
network: {hosts: 4000, accounts: 100000}
load: {backlog: 1500000, rate: 6000, duration: 20s}
relay:
  nodes: [{count: 3}]
consumers: [{name: shard, count: 8, shards: 8}]
expect: {replays: 1}
