# K3: a copy of a data folder deleted the segments of an idle original

**Found by** model-run checks. It was a caveat of the manual, and the first fix ([L5](bug-L5-unknown-files.md), [N87](bug-N87-copy-beside-a-busy-original.md)) left this part open.

**How it showed.** A copy ran beside its original with the same `--archive`, and was given a redaction. It deleted the only copy of segments that the original still listed.

**Cause.** A rival showed only by its uploads, and an idle one makes none.

**Fix.** `PREFIX/driftwood.lease` names a history by the seq of its last jump. Every copy begins with a jump, so two never have the same name. Each store reads the lease every 2 s, and writes it whenever it names another. It deletes only after eight looks in a row have found its own claim unchanged (`outside/archive/lease.go`). Two histories that run take it from each other without end, so neither deletes. After six such changes both warn, and wait until an hour after the last, so that a restart of the one frees nothing for the other. This replaces the wait of twice a segment's span.

| Option | Why not |
|---|---|
| A conditional write, so that one of the two wins | Backblaze B2 refuses it. And the winner could be the copy: what one retires the other still needs, so neither may delete |
| A chain of claims with no liveness | A copy of a running node's disk cannot be told from that node after a crash |
| A beacon that is written every few seconds | It needs clocks, and leaves a version at each write. An answer on demand writes once for each jump |
| A name for each leader or process | Each election would stop deletions, and fellow stores would be rivals |
| The folder's inode | A disk's snapshot keeps it, and an honest move does not |

Looks are counted, and not seconds, so an outage of the bucket or a pause does not pass for silence. A store that cannot write the lease deletes it, which a rival must answer just the same, and [deletes no segment](bug-G32-no-lease-no-deletion.md).

The check of uploads stays, because an earlier release knows of no lease.

**What no rule can do.** A copy that runs while its original is stopped, or cut off from the bucket, is exactly a relay that has been moved, and that must be able to erase and expire. `TestACopyOfAFolderDeletesNothingOfAStoppedOriginals` is expected to fail.

**Cost.** One GET for each store every 2 s, and a PUT at each jump. Deletions in the bucket begin 16 s after a store's start or a jump, where they waited about a minute.

**Tests.** `test/regress/restore/rivals_test.go`: the idle original's fails without the fix. `outside/archive/lease_test.go` runs up to five stores a history on a simulated clock.

This was later [replaced](../histories-and-erasure.md).

## Why an image has no fix

Stop a relay. In one run start its own disk, and in another an image of it on a clone of its machine. Every byte, inode, time, id and answer of the bucket is the same, so any program acts alike. The first must expire and erase with no operator, so the second deletes too. Only an operator's word after every restart would part them. A stopped original that returns finds the later history, and waits.
