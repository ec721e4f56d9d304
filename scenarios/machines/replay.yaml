# One consumer replays each feed from a log of 3 million events. Drop the relay's page cache when the load ends.
# For a bucket, add -- --archive s3://BUCKET/PREFIX.
name: replay
network: {hosts: 1000, accounts: 1000000, tls: true}
load: {phases: [{rate: 25000, duration: 2m}, {rate: 100, duration: 1m}]}
relay:
  flags: [--directory-mirror]
  env: {DRIFTWOOD_PLC_UNLIMITED: "true"} # an older relay would refuse it as a flag
  nodes:
    - {cores: 8}
machines: {network: 1, consumers: 1, cores: 8}
consumers:
  - {name: live}
  - {name: records, records: true}
expect: {p99: 0s, replays: 1}
