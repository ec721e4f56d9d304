# kept/05: a new keeper gave up the rows of an entry that was cut

**Found by** a model-run check, `kept`.

**How it showed.** An account returned at the budget, and the node was killed as its entry ended. It started with more room, and the host gave no export. A backfill had 313 of 1,201 records.

**Cause.** That an entry was cut was only in the keeper's memory. Its successor took the entry for whole, and noted its end, which gives up the older rows.

**Fix.** A keeper that meets an entry after its opening asks the state. It notes no end if the account is unkept or spared, or owes its records for a later cause.

The same mistake was in three more places, by reading:

- A lost file that is made again from the window noted every end.
- A step that failed had already changed the keeper's memory, so its repeat could take the next entry's opening for this one's.
- A keeper did not forget when another had made some steps.

**Cost.** One call to the leader for each entry that is under way at a change of keeper.

**Left.** A keeper that is so far behind that the account's next entry has ended too cannot tell. That entry then brings every row, unless the budget cuts it as well.

**Test.** `TestANewKeeperGivesUpNoRowOfAnEntryThatWasCut` had 6 of 102 records without the fix.
