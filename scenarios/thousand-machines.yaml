# For a thousand machines: the full load for ten minutes, within P4's limit. Start the relay with --directory-mirror --plc-unlimited.
name: thousand-machines
network: {hosts: 30000, accounts: 15000000, largest_host: 200000, tls: true}
load: {backlog: 30000, rate: 6000, duration: 10m}
relay: {flags: [--directory-mirror, --plc-unlimited]}
consumers: [{name: live, count: 300}]
expect: {worst_p99: 2s, settle: 1m, replay_readers: 24}
