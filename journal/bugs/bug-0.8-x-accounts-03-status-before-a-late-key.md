# A status overtakes a commit whose key the directory shows late

**Found by** a model-run check, x-accounts/03.

**How it shows.** Accounts write under keys that the directory does not show yet. 30 s later they are deleted or taken down, and 3 s or 20 s after that the directory shows the keys. All 20 such commits are lost, with no `#sync`, beside 10 other such accounts or 1,100. The check found that release 0.8 loses them beside 10, and none beside 1,100.

**Cause,** by reading. An inactive status waits only 30 s behind a commit that is set aside, and an inactive account's commits cannot go out. Beyond 1,024 accounts, 0.8 held the status until it had set the host back and read the commit again, which gave the directory time. That also [stopped the host](bug-0.8-chains-01-new-keys-stop-the-host.md), so a commit that must fail again is no longer sought, and nothing holds the status.

**Fix.** One rule, in ingest: an inactive status stays in its line behind commits that have failed with the present key, for a minute from its own arrival. One lookup then has the last word. The status is set aside meanwhile, so the cursor goes on, and the account's check waits for it as for any event in a line.

Beyond 1,024 accounts only the state knows of such commits. A status there has them recalled from [the shelf](../the-shelf.md) at once, together with itself, which brings it under the same rule. With no shelf the host is set back at its next turn, once for each head.

| Weighed | Why not |
|---|---|
| A timer in the state, with the status withheld | A withheld status needs its host to confirm it, and a pause that has ended is never told |
| A longer wait from the commit's arrival | 0.8 gave the directory its time from the status, however old the commit was |
| No bound | One bad signature would keep a takedown off the feed for three days |

**What failed.**

- A timer alone, with quicker probes. They ask the sequencer, and an idle relay reads the change feed once in 100 s, so a key that came 50 s after the status was missed. Hence the lookup.
- The state let any status on the shelf pass, as one that had come back from a recall. Now ingest also shelves one that waits for a later commit than the state's. With a first commit beyond the 1,024 and a second within them, both were lost. The status now passes only once the reader has heard of the recall.
- A model-run check of the fix (`t-losses/01`) sent 50 MB under the unknown key behind a waiting status, and the whole host stood for the minute. A refused frame was freed only as it left its line. It is now freed where it stands, and keeps under a kilobyte (`TestLargeCommitsBehindAStatusThatWaitsDelayNoOtherAccountAndAreNotLost`).

**Cost.** An inactive status is a minute late if the account's last commit does not verify, and no resync has passed that. It was up to 80 s for 220 of them among 11,000 such accounts. If it follows the commit at once beyond the 1,024, the commit's own 30 s come first. Other events cost one more comparison.

**Left open:** a key that comes later still, a status that only the host's calls show, and a commit from before the directory named the host, which needs a head. `TestACommitWhoseKeyComesMinutesAfterItsAccountsStatusGoesOut` expects the first.

**Tests.** `TestAStatusWaitsForACommitWhoseKeyTheDirectoryShowsLate` has 10 and 1,100 other accounts, a recent move, a power cut, a host that answers nothing, and a return. It replaces the test that expected the bug, and demands the whole story. The move, the power cut and the return also held with `-key-crowd 11000`. `TestACommitThatNeverVerifiesDelaysAStatusByAMinuteAndNoOtherAccount` has the bound, and `triage/pauses_test.go` the rule.
