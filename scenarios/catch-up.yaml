# A voter catches up under the target's load: from the others' logs, and then with an empty disk, through a restart.
# It needs 32 cores, 60 GB of memory and 70 GB of disk, and the import takes minutes.
name: catch-up
network: {hosts: 1000, accounts: 100000000, tls: true, replay_memory: 4GiB, replay_disk: 0}
load: {rate: 20000, duration: 160s}
relay:
  flags: [--directory-mirror, --plc-unlimited, --memory=26GiB]
  nodes:
    - {count: 3, roles: [sequencer], cores: 4}
    - {roles: [ingest, store, edge], cores: 8}
consumers: [{name: live}]
faults:
  - {kind: kill, target: 2, at: 20s, for: 25s}
  - {kind: empty_disk, target: 2, at: 70s}
  - {kind: kill, target: 2, at: 85s, for: 1s}
expect: {known_identities: true, worst_p99: 2s, replays: 0}
