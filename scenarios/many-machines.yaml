# For hundreds of machines, most of them parts of the network and consumers. Start the relay with --directory-mirror --retention 3m.
name: many-machines
network: {hosts: 30000, accounts: 1000000}
# The small backlog holds the load back until every host is connected.
load: {backlog: 30000, rate: 2000, duration: 10m}
relay: {retention: 3m}
consumers: [{name: live, count: 550}]
expect: {worst_p99: 2s, replays: 1}
