# Four fifths of the hosts are unreachable for 40 s, and their backlog then drains faster than 300 consumers can read.
# Only the other hosts' commits are timed: backlog credit must keep them on time.
name: drain
network: {hosts: 100, accounts: 20000, largest_host: 200}
load: {rate: 3000, duration: 90s}
relay:
  nodes:
    - {roles: [ingest, store, sequencer]}
    - {roles: [edge]}
consumers: [{name: live, count: 300}]
misbehaviour: [{kind: host, variant: vanish, count: 80, at: 5s, for: 40s}]
expect: {worst_p99: 2s}
