# N23: three leads of repair

**Found by** a model-run check of hosts.

A 400 from `getRepoStatus`, an `OutdatedCursor` in mid-stream, and a list with many unregistered DIDs each left accounts behind. Their causes, fixes and tests are with [S9](bug-S9-hosts-never-read.md).
