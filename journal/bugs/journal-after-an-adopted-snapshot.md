# A replica with less memory ignored changes after a snapshot

A model-run review of [the accounts' table](../account-table.md) found this by reading, before any release had it.

A snapshot brings its source's journal. If that does not fit the receiver's memory, it is written to files and deleted. The deletion began at
the position to which the process had trimmed its *own* former journal, so the start of the new one stayed. The next changes then got positions
below those that the files claim to hold, and were ignored without an error. With a longer rest, the node stopped instead.

The position is now read with each journal, and a journal that ends below a file's position is refused. The existing test missed it
because it started a new process after each adoption. `TestAReplicaWithLessMemoryAdoptsALongJournalWithoutAStart` showed both outcomes.
