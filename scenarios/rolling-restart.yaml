# Every node is restarted in turn with SIGTERM.
name: rolling-restart
network: {hosts: 2000, accounts: 200000}
load: {rate: 6000, duration: 40s}
relay:
  nodes: [{count: 3}]
consumers: [{name: live, count: 3}]
faults: [{kind: rolling_restart, at: 10s, for: 3s}]
expect: {worst_p99: 500ms}
