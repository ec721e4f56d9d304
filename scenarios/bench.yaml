# The fixed benchmark: do not change it, or figures from different versions cannot be compared.
# The backlog's drain gives capacity, and the steady load after it gives latency.
name: bench
network: {hosts: 1000, accounts: 20000}
load: {backlog: 600000, rate: 6000, duration: 20s, frame_bytes: 5000}
relay:
  flags: [--plc-unlimited]
  nodes: [{cores: 8}]
