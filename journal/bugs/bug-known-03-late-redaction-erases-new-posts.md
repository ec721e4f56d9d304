# known/03: a store that returned after a restore erased new commits

**Found by** a model-run check of the known bugs. It brought an old redaction of an account that had been restored, and had posted since. This is V4.

**Cause.** A redaction covered all of an account's events up to a seq. One that was applied again went up to the head, since the host had sent the old events again.

**Fix.** From version 7 it covers by seq only what it first did. Above that it covers a commit up to its recorded rev, and a notice that bears one of the recorded times or an older one. It also covers the pieces of repositories, whose records are sent anew when the account returns.

Two tests demanded that later posts be erased if the account had never been restored. A store that stopped between the two commands looks the same, so they now demand the takedown, and that those posts stay.

**Every place that deletes** was read for its proof:

| What goes | Proof |
|---|---|
| Expired events | Their log time, and a retention that has stood for 5 minutes ([core/03](bug-core-03-hidden-retention-warning.md)) |
| An extent, or a replaced segment on the stores | Its segment has the copies that an event needs |
| A surplus copy | Every store that stays has just read its own |
| A replaced object | Its successor is in the same listing ([core/01](bug-core-01-object-deleted-before-its-successor.md)) |
| Any object | The lease, and no contest ([core/02](bug-core-02-trial-restore.md)); or it is older than any history's retention |
| An unknown file | One retention has passed, or the feed needs the room. A drain hands it over ([ops/05](bug-ops-05-drain-drops-unknown-files.md)) |
| Lost events | An operator's word and a further failed read; or damage in every copy while room runs out |
| Redacted events | The order, bounded as above |

**Test.** `TestARedactionThatALateStoreBringsErasesOnlyWhatItHadErased` (regress/restore).
