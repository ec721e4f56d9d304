# user/04, record/01: a sync took an account out of a running download

**Found by** two model-run checks, `user` and `record`.

**How it showed.** A plan lacked nothing. An account then got a `#sync`, and until its host had exported, the plan's blocks came with 200 and none of its 50 posts. A pause after the tip took them from that plan for good.

**Cause.** A block left out each row of an account that was synced after the tip, unless the entry had brought its path back. It did not ask whether the entry had ended. And a pause is a death, which nothing undid.

**Fix.** A snapshot keeps what was true at its tip until the files show that it is gone.

- A path counts as deleted only once an entry that was kept whole has ended without it.
- The keeper notes each `#account` that is active among the deaths, as an empty piece, which release 0.8 reads as no change. Pauses between the tip and the account's last such sign end no row. A deletion and a redaction still do.

To refuse the block was weighed. One host that gives no export would then end every download.

**Cost.** One more death for each activation. A block can have a record that was deleted in a gap after the tip, as it could before the relay knew of that gap.

**Tests.** `TestASyncTakesOnlyDeletedRecordsFromADownload` and `TestAnAccountThatReturnsIsInADownloadAgain`, with 500 records and default flags. Both gave 0 without the fix. `TestADownloadFromBeforeARestoreIsNotCompleted` had the second form as its premise, and now reads its blocks while the account is inactive.
