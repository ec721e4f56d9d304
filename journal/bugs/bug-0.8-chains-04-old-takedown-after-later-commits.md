# An old takedown went out after later commits

**Found by** a model-run check, `chains`.

**How it showed.** A deletion erased the last events that the relay had read of an imported host, so it read from cursor 0. Consumers got a takedown that had been reversed nine hours before, after the account's later commit.

**Cause.** A status from before the last commit had the host asked, and was relayed all the same. Only a moved account had it withheld.

**Fix.** `isOutdated` applies to every account. A notice is outdated if it stands before the last relayed commit in the same stream, or is dated before the head. A status then only has the host asked, and an `#identity` becomes the relay's own, which has no handle.

Revs can run up to five minutes ahead of their host's clock. So a notice that follows the commit in its stream, or is another host's, must be older by that much. An activation that changes nothing is let through whatever its date.

**Elsewhere.** An `#identity` that is dated before a move also becomes the relay's own. That was the limit "an `#identity` from an absence". By a fast clock one still goes out. Dropping the handle of all that are in doubt would cover that too, and was not built: it would alter the `#identity` of every ordinary move.

**Cost.** A host whose statuses are dated over five minutes behind its revs has them told after a check, and its short pauses not at all.

**Tests.** `TestNoOldTakedownFollowsALaterCommit`, with 20 accounts, and `state/outdated_test.go`. The case holds. Two tests of `state` gave their statuses a date in 1970, and now give one in the order of their events.

**A bug in the fix.** On starved cores, `scenarios/faults/directory.yaml` gave one account a second `#identity` of the relay's for one move. By reading: its new host had announced it before the directory did, and that event was judged after the move's own had gone out. The first try dropped such an event. A check (`x-judge`) showed that this lost a new handle at a host with a slow clock (`TestANewHandleIsToldAfterAMoveToAHostWithASlowClock`). Now a host at which the account has not been before may be five minutes early, and its own event goes out (`TestAMoveHasOnlyOneIdentityOfTheRelaysOwn`).
