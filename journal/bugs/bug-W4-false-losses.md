# W4: consumers were told to skip "lost" events that exist

**Found by** model-run checks of the stores and of the leads, at afaf386.

| It was said of | Cause | Fix |
|---|---|---|
| A draining store that restarted | `Down && Draining` counted as "has not" | Only `WrittenOff` does: set by a drain given while the node is down, or by a new node at its address, and cleared when it returns |
| Files that could not be opened | Any lasting error became `ErrNoRecord` | Only a missing or short file, or a checksum that also fails past the page cache |
| Files that were put back | The folder was listed only at a start | Each review lists it. Until then a file that has grown gives a plain error |

Whatever the answers, a loss is told only after a second look 1.5 s later, and each look begins with a call that only the leader in office answers.

**What failed on the way.** A file that had grown was taken up only while nobody had it open for writing. A writer keeps its last extent open until the next begins, so `put-back-running` still failed. A damaged copy is now taken up in any case.

`WrittenOff` travels under the name of a field that every release decodes and none uses, so a drain writes a store off during an upgrade too.

**Cost.** A consumer hears of a real loss 1.5 s later. A file with a lasting I/O error gives 1011 until an operator deletes it. A store that dies during its drain needs the drain given again. Before version 5, so does one that is replaced at its address.

**Tests.** `TestAStoreThatDiesInItsDrainIsWaitedForUntilItIsDrainedAgain` and `TestFilesThatCannotBeOpenedAreNotLostAndThosePutBackAreSeen` (test/regress/stores); `TestAFileThatIsPutBackIsTakenUpEvenUnderAWriter` (store/disk). The four cases hold.
