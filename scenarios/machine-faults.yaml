# For several machines: a steady load, while you restart, pause, cut off or destroy them. Start the relay with --directory-mirror --plc-unlimited --retention 1m.
name: machine-faults
network: {hosts: 2000, accounts: 200000, replay_memory: 2GiB, replay_disk: 0, tls: true}
load: {phases: [{rate: 2000, duration: 5s}, {rate: 6000, duration: 11m}]}
relay: {flags: [--directory-mirror, --plc-unlimited], retention: 1m}
consumers: [{name: live, count: 3}]
expect: {worst_p99: 2s, replays: 1}
