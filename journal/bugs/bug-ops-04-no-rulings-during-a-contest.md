# ops/04: a relay whose folder was moved kept no ruling in its bucket

**Found by** a model-run check of the operator's tools. A restore from the bucket alone then served redacted commits.

**Cause.** There was one object, and only an uncontested relay could write it, or a copy's redaction would reach its original.

**Fix.** From version 7 a contest has a *branch*, the id of the history in which it began. The stores write the rulings under that name. A restore reads the common object, and that of its own state's branch. A copy or a trial of a contested relay begins a new one. Adoption writes everything to the common object.

**Left.** A backup from before the move does not read the branch. Nothing tells a relay that was moved and then lost from a copy on which someone tried a redaction, and only the second mistake cannot be undone. So each command says that it is unsaved for such a backup until `adopt-archive`.

**Cost.** Each contest leaves one object of DIDs and hosts, which nothing deletes.

**Test.** `TestAMovedRelayKeepsItsRulingsInItsBucket` (regress/restore).

**Why no rule fixes the rest.** Take a backup, copy the folder, and make a ruling on the copy. Lose both folders, and restore. Whether the copy was a move or a trial, the backup and the bucket are the same bytes. The ruling must apply in the one case and must not in the other. Only the operator knows, and `adopt-archive` is that word. A restore could ask for it afterwards, but that needs a new command.
