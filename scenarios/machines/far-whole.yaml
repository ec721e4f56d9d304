# A far consumer of the whole feed.
# Give the last machine of consumers a round trip of 150 ms to the relay, and 0.1% loss.
# `slowest consumer` shows whether it keeps up, and `catch-up` how fast it replays.
name: far-whole
network: {hosts: 1000, accounts: 1000000, tls: true}
load: {rate: 6000, duration: 2m}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {cores: 4}
machines: {network: 1, consumers: 2}
consumers:
  - {name: near}
  - {name: far, apart: true, compress: deflate}
  - {name: far-replay, apart: true, join: 60s, cursor: 0, compress: deflate}
expect: {worst_p99: 2s, replays: 0}
