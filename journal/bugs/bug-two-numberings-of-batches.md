# An account was held for good by a row that its reader did not know

**Found by** `scenarios/faults/directory.yaml`, in 9 runs of 9. Up to three accounts that had moved away and back during the directory's outage had no commit relayed.

**Cause.** A batch says which receipts its list of set-aside events takes account of. Until it has seen a refusal's receipt, the sequencer only widens that row. The number was the core's, and was compared with the session's. Those differ by every piece of an export, and after every new session.

- After pieces it was too low. The last change was taken for an outdated one, the row stayed wider than the reader's, and each check was refused for commits that nobody would read again.
- In a new session it was too high, so an outdated change could erase commits that had been set aside.

The accounts' oracle has one numbering, and could not see it. The first guess, a check that waits for a second reading, was wrong: the debug log named the refusal.

**Fix.** The submitter turns one number into the other, in `numbering.go`.

**Test.** `TestWhatIsSetAsideNamesItsReceiptsInTheSessionsNumbers`, both ways. The scenario passes unchanged.
