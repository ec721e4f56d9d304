# M902: on a full disk the Raft log never reached its spare file

**Found by** a model-run check of the voters, as a lead. The log alone then showed it on a tmpfs that was filled: it took 167 more records of 100 KB, and with the fix 334.

**How it showed.** The log waited for room while 16 MiB lay reserved for it.

**Cause.** A segment was left only once it had passed its size. The record that would pass it needs room beyond what was reserved, so on a full disk it failed for ever.

**Fix.** The log first asks for that room. If the disk has none, the record begins the next segment.

**What failed.** Beginning a segment for every record that does not fit made more segments, each with its echo, and the simulation found a log over its bound.
Moving on after a write has failed was not tried: a record whose sync failed may be whole in the old segment, which the next start would take for damage.

**Cost.** One more system call in each 16 MiB. The format is the same.

**Test.** `TestOnAFullDiskTheLogGoesOnInItsSpareFile` (wal).
