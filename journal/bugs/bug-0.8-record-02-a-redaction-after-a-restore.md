# A redaction that followed a restore let the post come back

**Found by** a model-run check (record/02).

**How it showed.** A relay was restored while a host was down. An account was redacted and then restored, and the host returned. A post that only the lost history had relayed went out again.

**The cause.** A redaction relied on the account's head to keep older revs out, and after a restore that head is the backup's.

**The fix** (version 9, `accounts/losthistory.go`). A lost history ends before the last jump, so a redaction now also covers every rev and `#identity` that is dated before that. A `#sync`, and an `#identity` with no handle, stand in. The ruling has that rev, so a second restore keeps it. It holds for old disks too.

The report proposed the time of the redaction. That would drop the first commits after every lifting at a host whose clock is behind, on a relay that has lost nothing.

**Failed.** The first version read the jump's time from its seq. A model-run check showed that a seq can be a day or 56 years ahead, and the restored account then stayed silent. To cap it at the redaction's time was not enough, since an operator may have vouched for a fast clock. So it also ends once the host's own head has gone out (`TestARestoredAccountIsRelayedThoughTheSeqIsAheadOfTheTime`).

**Cost.** One small row for each account that is redacted after a jump. While the relay runs on a fast clock, a `#sync` stands in for what a restored account writes until its host has been asked, which took 40 s.

**Left.** The bound is the host's own dating. A commit that is dated after the restore, by a fast clock, can come back. So can those of a host whose revs are a counter, since a bound would cover all its later ones.

**Test.** `TestARedactionAfterARestoreCoversWhatOnlyTheLostHistoryHadRelayed`, in four ways, with 55 commits where the case has two.
