# For a thousand machines: the full load for ten minutes, within P4's limit. Start the relay with --directory-mirror.
name: thousand-machines
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
# The small backlog holds the load back until every host is followed.
load: {backlog: 30000, rate: 6000, duration: 10m}
consumers: [{name: live, count: 300}]
expect: {worst_p99: 2s, settle: 1m, replay_readers: 24}
