# Very many hosts keep back the last byte of a frame.
name: unfinished-frames
network: {hosts: 100, accounts: 10000}
load: {backlog: 100, rate: 1000, duration: 30s}
relay: {flags: [--plc-unlimited, --memory, 1GiB]}
strangers:
  - {kind: unfinished_frame, count: 8000, at: 5s, size: 63KB}
expect: {worst_p99: 250ms, memory: 1GiB, replays: 1}
