# Y21: a replica that was only late was taken for one that had lost operations

**Found by** a model-run check of the fix for [G23](bug-G23-lost-move-after-a-change-of-place.md), which caused it.

**How it showed.** The relay went on at a replica that was seconds behind, after a new `--plc-url` or a failover. It looked its recent changes up there, undid a move, and relayed the old host.

**Cause.** A server that reached its end without the last emitted operation counted as gone back, even if it had not yet come to that time.

**Fix.** Only a server that has passed that time without the operation has gone back.

**Cost.** At a new address, a loss is seen only with the directory's next operation.

**Test.** `TestAServerThatIsOnlyLateHasNotGoneBack`.
