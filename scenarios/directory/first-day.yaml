# A new node on a network of the public one's size, which knows no account. It outlasts the burst of requests that it has saved up.
# The report's line on the directory shows whether it stays within its budget.
name: first-day
network: {hosts: 6600, accounts: 46000000, directory_ops: 5, directory_round_trip: 100ms, replay_disk: 0}
load: {rate: 350, duration: 310s}
relay:
  nodes: [{cores: 4}]
  flags: [--memory=12GiB, --plc-lookup-rate=500]
consumers: [{name: whole, count: 1}]
expect: {worst_p99: 2s, replays: 0}
