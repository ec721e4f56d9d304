# W3: seqs fell after a restore, and dropped seqs gave no error

**Found by** model-run checks of Raft, of the operator's tools and of leads from the code. K22 was known.

**How it showed.** After a `--first-seq` above the clock, a restore lowered the seq by 10^14. After going back to the first release and up again, a cursor among the dropped seqs got events and no error.

**Causes and fixes.**

- The strides of a jump were worked out from the present time. They are now in the state (`plan/jump.go`).
- A backup from before such a seq cannot know of it. A restored node now asks for the highest jump and file id that its own folder and its peers' have seen, lists the bucket, and jumps above all that (`node/standing.go`).
- The jumps of the first release were found at the upgrade, but used only for dating. They now strand a cursor too. Inside a sealed chunk only the middle of one is known, and two could look like one, so the error names the seq before it as the cursor to go on from.

**Left open (K22).** With all folders new and no bucket, nothing has a trace of a `--first-seq` that was given after the backup. The restore then has the same inputs whether or not one was given, so only a jump above the highest that is allowed would always do. That is above 10^15, and would take cursors by seq from the records feed of every restored relay. No fix is possible; `TestARestoreFromNothingButABackupJumpsAboveALaterFirstSeq` is expected to fail. Nor can this program change what an older one does after going back.

**Cost.** A restore lists the bucket once, for at most 30 s.

**Tests.** `test/regress/restore/seqs_test.go`, and `TestACursorInAJumpOfTheFirstReleaseIsStranded`. They fail without the fixes.

**Since.** [One proved time](../proved-time.md) replaced this, and says what is left.
