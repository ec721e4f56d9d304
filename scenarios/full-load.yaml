# For many machines: the whole target. Start the relay with --directory-mirror.
name: full-load
network: {hosts: 30000, accounts: 15000000, largest_host: 200000}
load: {rate: 6000, duration: 3m}
consumers: [{name: live, count: 300}]
expect: {worst_p99: 150ms, replays: 1}
