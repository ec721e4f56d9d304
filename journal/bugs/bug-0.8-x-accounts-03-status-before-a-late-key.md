# A status overtakes a commit whose key the directory shows late

**Found by** a model-run check, x-accounts/03. It is open.

**How it shows.** Accounts write under keys that the directory does not show yet. 30 s later they are deleted or taken down, and 3 s or 20 s after that the directory shows the keys. All 20 such commits are lost, with no `#sync`, beside 10 other such accounts or 1,100. That is still so with [the shelf](../the-shelf.md). The check found that release 0.8 loses them beside 10, and none beside 1,100.

**Cause,** by reading. An inactive status waits only 30 s behind a commit that is set aside, and an inactive account's commits cannot go out. Beyond 1,024 accounts, 0.8 held the status until it had set the host back and read the commit again, which gave the directory time. That also [stopped the host](bug-0.8-chains-01-new-keys-stop-the-host.md), so a commit that must fail again is no longer sought, and nothing holds the status.

**Not tried.** Leaving `mustFail` out of `overtakesUnread` is not enough: no reading would then end the wait. A fix needs a timer of its own for the status, and a bound on how long a commit that does not verify may delay a takedown.

**Test.** `TestAStatusWaitsForACommitWhoseKeyTheDirectoryShowsLate` expects the bug.
