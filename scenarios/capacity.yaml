# For several machines: the drain of a backlog gives a cluster's capacity. Eight consumers share the feed, so give it eight edges.
# No host is large, since one host is read by one node. Start the relay with --directory-mirror --plc-unlimited.
name: capacity
network: {hosts: 4000, accounts: 100000, largest_host: 2000, replay_memory: 6GiB, replay_disk: 0, tls: true}
load: {backlog: 1500000, rate: 6000, duration: 15s}
relay:
  flags: [--directory-mirror, --plc-unlimited]
  nodes: [{count: 3}]
consumers: [{name: shard, count: 8, shards: 8}]
expect: {replays: 0}
