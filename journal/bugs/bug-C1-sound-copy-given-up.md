# C1: an event with a sound copy was given up as damaged

**Found by** a model-run reading of the fix for [S8](bug-S8-one-damaged-event.md), which caused it, and then shown on the running program.

**How it showed.** One store's copy had a bad bit. The other's was sound, and was moved aside for a while, or on a store that was written off and came back. Once a third of the room was used, the event was gone for good.

| Cause | Fix |
|---|---|
| One bad checksum was enough, if the other holders lacked the file or were written off | Every holder must itself answer that the bytes are bad. No store may be down, or have an unplaced copy of any extent that waits |
| A store that lacked the file copied the other's sound records, and the zeros of its hole then read as damage | A hole is filled with a mark, and reads as missing |
| The leader gave up a range, with the sound events between two bad ones. Any of those that was missing at the next try went too | Nothing is committed. A task only permits it, and the store leaves out just what its own last three walks, over 10 s, have all found damaged |
| Time for which a file had only been missing counted towards the wait | Any other outcome starts the count again |
| A damaged orphan counted, though the extent behind it may be sound | Only records of extents count |
| It began with two thirds of the room free | Under a fifth must be left, and less than ten minutes' worth |

**What failed.** Waiting until a store is full. Hosts' shares shrink with the room, so a store of 16 MiB crawled for 80 s before it got there, and `TestOneDamagedEventDoesNotStopTheFeed` failed.

**Cost.** Hosts are slowed for longer first. Damage beside a missing copy or a dead store waits for `skip-lost`.

**Tests.** `TestDamageIsNotGivenUpWhileAnotherCopyMayBeSound` (test/regress/stores), `TestDamageLastsOnlyIfEveryWalkFindsEachEventBad` (store/rewrite), `TestARecordThatACopyNeverHadIsMissingAndNotDamaged` (store/disk), `TestRoomRunsOutOnlyWhenLittleIsLeftOnTooManyStores` (plan).
