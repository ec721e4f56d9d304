# One unreadable frame lost the commits that a host had set aside

**Found by** a model-run check of commit chains.

**How it showed.** A `did:web`'s site was down for 50 s, and its host sent one bad frame meanwhile. A `#sync` stood in for three posts that the host still replayed.

**Cause.** A missed event begins an epoch, to have the host swept. A second reading took each new epoch for a new numbering, and gave up. A later event of the account even replaced the earlier range.

**Fix.** A range goes on through epochs while its seqs rise, and is read again in any case. It is given up if the cursor is below it, if its first rev is not there, or if a backlog has been dropped since. From version 7 on a host's row has the epoch of its last drop; before that, only the epochs that one reader has seen count.

**Elsewhere.** `OutdatedCursor` begins an epoch too. The sequencer's second reading of mislaid commits had the same test, and now has the same rule.

**Tests.** `TestAMissedFrameLosesNothingThatIsSetAside`. The row "a new epoch" of `TestAnAccountIsCheckedIfItsEventsCannotBeReadAgain` demanded the bug, and is now two: a reset and a dropped backlog.

**Cost.** One reading in vain after a true reset.
