# A backlog under paced polls, at a busy and distant directory.
name: paced-drain
network: {hosts: 500, accounts: 8000, directory_ops: 5, directory_round_trip: 100ms, replay_memory: 2GiB, replay_disk: 0}
load: {backlog: 250000, rate: 1000, duration: 1s}
relay: {flags: [--memory=6GiB]}
expect: {p99: 0s, replays: 0}
