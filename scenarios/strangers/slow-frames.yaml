# Hosts announce large frames and send them slowly, while the healthy ones send frames of over 64 KiB.
name: slow-frames
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 200, record_bytes: 70000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB]}
strangers:
  - {kind: slow_frames, count: 270, at: 5s, size: 5MB, rate: 1}
  - {kind: slow_frames, count: 1500, at: 5s, size: 1MB, rate: 20KB}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
