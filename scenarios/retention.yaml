# A short window is trimmed under live, slow and late readers. None may be skipped forward in silence.
name: retention
network: {hosts: 200, accounts: 20000}
load: {rate: 2000, duration: 60s}
relay:
  retention: 10s
consumers:
  - {name: live}
  - {name: slow, count: 2, read_rate: 1MB}
  - {name: too-late, join: 55s, behind: 50s}
  - {name: oldest, join: 50s, cursor: 0}
