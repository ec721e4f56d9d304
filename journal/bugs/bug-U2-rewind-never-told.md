# U2: a host's rewind was never told if each check brought a new mark

**Found by** the same seeds as [U1](bug-U1-gap-after-a-return.md), such as 5742. It was not staged on the program.

**How it showed.** A host had gone back, and repeated its old `#sync` on every new connection. The account never became `desynchronized`.

**Cause.** The check dials the silent stream again. The repeated event then marks the account anew, and a finding under an older mark was ignored.

**Fix.** The rewind is told as long as our head is unchanged, and the new mark stays. The next check needs no dial, and clears it.

**Cost.** If that mark came from a higher rev that was refused, consumers have `desynchronized` until its resync.

**Test.** `TestANewMarkDoesNotHideThatAHostHasGoneBack`.
