# Unannounced moves, whose old hosts go on writing, at a busy and distant directory.
name: real-directory-moves
network: {hosts: 50, accounts: 2000, repo_records: 50, directory_ops: 5, directory_round_trip: 100ms}
load: {rate: 200, duration: 70s}
relay:
  flags: [--memory=1GiB]
misbehaviour:
  - {kind: migrate, variant: unannounced_same_key, count: 150, at: 8s, over: 55s}
  - {kind: migrate, variant: old_host_writes, count: 150, at: 8s, over: 55s}
expect: {p99: 0s}
