# As laggards, over a log of 3.6 GB. Drop the stores' files from the page cache meanwhile, as journal/first-release-runs.md shows.
name: long-laggards
network: {hosts: 500, accounts: 20000}
load:
  phases:
    - {rate: 5000, duration: 140s}
    - {rate: 1000, duration: 160s}
relay:
  nodes:
    - {roles: [ingest, store, sequencer]}
    - {roles: [edge]}
consumers:
  - {name: live, count: 260}
  - {name: laggard, count: 40, join: 160s, behind: 160s, spread: true}
