# For many machines: the whole target. Start the relay with --directory-mirror --plc-unlimited.
name: full-load
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 2m}
relay: {flags: [--directory-mirror, --plc-unlimited]}
consumers: [{name: live, count: 300}]
expect: {worst_p99: 150ms, settle: 10m, replays: 1}
