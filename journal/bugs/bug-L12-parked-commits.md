# L12: valid parked commits were dropped

**Found by** model-run checks of hosts, of the clients' record and of real hosts' habits. K5, K6, K11, K13 and N24 are of the same kind.

**How it showed, and why.** A parked commit had many ways to be dropped, and only one to go out.

| Trigger | Cause |
|---|---|
| `getLatestCommit` was stale for 5 s, or gave an old rev | The same unsigned answer twice unmarked the account, which dropped what was parked |
| A `did:web` host went back, and wrote again | Any lookup released parked commits, and dropped those that did not chain |
| A gap closed, or an account returned, just after a restart | The same release dropped those that no store had confirmed yet |
| A commit built on a refused rev in the future | It was filed under that rev, where no resync reached it |
| A restore, a lack of room, or the 16,385th commit of an inactive account | Its bytes or its row were gone, and the host's cursor was past it |
| Gaps in thousands of accounts of one host | At 65,536 for the host, each new commit pushed out an old one |
| A quiet host changed readers every 20 s | Each reader began an event's 30 s of doubt anew, so the cursor never moved |

**Fix.** A parked commit is now dropped only when the head has passed it, or its key or host has been replaced.
- Parked commits outweigh the host's answer. An export that lacks them counts as a failed download, so after 2 minutes they go out on their own signatures.
- A release takes only what chains and is stored. The rest waits for the account's check.
- Over a limit, a commit that only a gap holds back goes out as a `#sync`.
- One that is lost all the same is noted, and the resync first sets its host's cursor back to it, once (`accounts/reread.go`).
- An event in doubt that was already 30 s old when its reader began waits 10 s.

**Failed on the way.** A second reading was overtaken twice: by the next check, and by the leader making room. Both now wait for it.

**Rejected.** Dropping the commits once the host has kept to its older head for long: a stale replica looks the same as a host that has gone back. If it has
gone back, the account is `desynchronized` until its next commit, as it would be with no gap. Setting cursors back at every jump: a lone node jumps at each start.

**Cost.** A host that is read again delays its other accounts by that replay, of 100,000 seqs at most. A gap over a limit is announced with no export verified. The account's row has a new optional part, from format 5 on.

**What remains.** A lost commit that its host no longer has, or that is further back, becomes a `#sync`.

**Tests.** `state/parked_test.go`, `TestJudge`, `TestAHeadThatTrailsDropsNoParkedCommit`, `TestAnOldDoubtIsShortUnderANewReader`. All nine cases hold.
