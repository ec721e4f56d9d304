# zones/regions on separate machines. Give east and west a round trip of 70 ms, europe 140 ms to both, and each way between them 0.1% loss.
# Cut the leader's region off at 50 s of the load and cut its power. Start it again 25 s later.
name: regions
network: {hosts: 1000, accounts: 100000}
load: {rate: 6000, duration: 2m}
relay:
  flags: [--directory-mirror, --plc-unlimited]
  nodes:
    - {count: 2, cores: 6, zones: [east]}
    - {count: 2, cores: 6, zones: [west]}
    - {count: 2, cores: 6, zones: [europe]}
machines: {network: 1, consumers: 3}
consumers:
  - {name: whole, count: 6, worst_p99: 1.8s}
  - {name: records, count: 30, records: true, compress: deflate, worst_p99: 1.8s}
  - {name: narrow, count: 300, records: true, dids: 20, worst_p99: 1.8s}
expect: {worst_p99: 1.8s, replays: 3}
