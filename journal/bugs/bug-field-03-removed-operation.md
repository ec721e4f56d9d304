# field/03: an operation that the directory had removed stayed in force

**Found by** a model-run check of what real servers do.

**How it showed.** The directory's operator removed a move. The relay went on refusing the host that the directory named, and relayed the other.

**Cause.** The feed does not report a removal, and its last word outranks lookups, which a cache may answer. Once that word had expired, an audit log that lacked the operation counted as stale, for 30 days.

**Fix.** When events contradict such an identity, the leader reads the audit log 10 s later. If that contradicts it too, the leader reads the feed again, for the hour up to the operation. Only if the feed lacks it is the account's identity replaced, as if the feed had said so (`sequencer/removals.go`). The commits that were set aside then go out. A removed tombstone takes the same path.

Believing the audit log alone was rejected, since a cache would then undo real moves.

**Left.** Nothing shows a removal until the host that the directory names sends an event, or if it is of an account's first operation.

**Cost.** One audit log for each account whose old host writes on, every 40 s at most. A search takes some tens of requests for `/export`, 5 s apart where the limit has few to spare.

**Tests.** `TestAnOperationThatTheDirectoryHasRemovedIsUndone` fails without the fix, both soon after the operation and two hours later. `TestAnOperationThatOnlyCachesLackStands` is its control.

**Second fix.** Two more signs cause that lookup: the new host lacks the account, or a sweep finds it still active at another. A sweep takes 25 of those at random. `TestARemovedMove…` has one test for each. Until that sweep nothing shows the removal if both hosts have the account and stay silent.
