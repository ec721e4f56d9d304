# chains/19: a reset went unseen while the relay went back in a stream

**Found by** a model-run check of commit chains.

**How it showed.** The relay set a host's cursor back for a mislaid commit, and the host reset its stream just then. 34 of another account's 60 commits were never delivered.

**Cause.** The cursor that was set back had no digest, so the reader went on in the middle of the new stream.

**Fix.** From version 7 the mislaid commit's seq and rev are stored with the cursor. Another event at that seq is a reset, and silence is doubted as after an unrepeated last event. A cursor that is further back already now keeps its digest.

**Elsewhere.** A cursor that an operator gives can lack a digest too. Nothing is known of that stream to compare it with.

**Cost.** None.

**Tests.** `TestACursorThatIsSetBackKeepsItsCommit` and `TestAResetIsSeenAfterTheCursorWasSetBack`. Each fails with its half of the fix taken out.
