# N12, N32: a restored cluster called the window lost before its stores had rejoined

**Found by** two model-run checks, of leads and of the operator's tools.

**How it showed.** In 2 of 28 restores with no fault, and always if the stores were 2 s late, consumers were told to skip the whole window. It replayed a second later.

**Cause.** A restore forgets all members, and the guard against calling events lost asked only the stores that were members.

**Fix.** The state keeps the stores that a restore forgot. Nothing is lost until each has returned or been replaced at its address, or for 5 minutes, nor while there is no store at all (`upkeep/holders.go`).
To wait without end would need a new command, since a node that is no member cannot be drained.

**Cost.** If the stores moved to new addresses, a real loss shows 5 minutes later. [Q44](bug-Q44-erased-beside-a-forgotten-store.md) has since replaced the 5 minutes by `cluster remove`.

**Test.** `TestNothingIsLostBeforeTheStoresOfARestoredClusterReturn` fails at afaf386.
