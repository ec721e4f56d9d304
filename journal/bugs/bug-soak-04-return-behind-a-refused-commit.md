# soak/04: a return waited 30 s behind a commit that was refused there

**Found by** a model-run soak.

**Cause.** The return has the refused commit read again. It fails with the account's new key, and waited for the directory as a fresh one does. A later commit that verifies should end that wait, but "later" goes by arrival, and the one that is read again arrives last.

**Fix.** Such a commit is refused at the directory's first answer, and set aside anew for a later key. The case went from 30.5 s to 0.3 s.

**Rejected.** To order the two by their seqs. An activation with no commit behind it would still have waited.

**Left.** If over 2 MiB of such commits are read again, each piece but the last still waits, since it could not be set aside again.

**Test.** `TestAReturnWithANewKeyWaitsForNoCommitThatWasRefusedThere`.
