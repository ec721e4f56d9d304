# One consumer replays both feeds from segments, which have left the page cache. See the report's "replay" lines.
name: replay
network: {hosts: 2000, accounts: 200000}
load: {backlog: 400000, rate: 100, duration: 30s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --rewrite-after=4s]
consumers:
  - {name: live}
  - {name: records, records: true}
expect: {p99: 0s, settle: 2m}
