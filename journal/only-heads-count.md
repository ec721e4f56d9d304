# After a move, only heads count

From version 9 on, this holds [for a week](a-doubt-ends.md).

## The problem

A host can write while an account is elsewhere, and be read only after the account has come. Such a *stray* verifies and may chain. [Version 7](dates-only-ask.md) let a commit out without the host's head if it was dated five minutes after the move, if it followed an activation, or if a search of the export bore it out. Each of the three let a stray out in some history: an early activation by a fast clock, and a record that was written at both hosts. A model-run check found a third: a post and its deletion end at the tree of a later `#sync`, which counted as a link.

A valid commit before a break and a stray [look alike](histories-that-look-alike.md), so one error has to be made. A `#sync` is the smaller one.

The check also held a moved account for as long as it wrote, since it wanted the same head twice.

## The rule

It is in `accounts/doubts.go`, `heads.go` and `lineage.go`, from version 8 on.

- After a move every commit and `#sync` is parked. It goes out if a head that the host has named leads back to it: by its CID, or by `since` and `prevData`. A tree alone is a link only if no other commit has it.
- The first head may be from before the move, with strays behind it in the stream. A second, higher head was made after the first was named. The doubt ends when the stream has brought it.
- What lies before a gap is dropped only at the resync, when the stream can no longer close that gap. A commit to which any head has led keeps that mark in its row.
- A first head that is dated before the move is asked for again after 10 s, since a host's calls can trail. If it has moved on, the newer one is the answer.
- A head disowns the commits above it only once it has lasted for 90 s.
- At a further move or a new key, the commits in doubt are stranded: for a minute they stay ahead of the `#identity`, and the present host's head decides. In 400 seeds that delivered about 500 commits more.
- Until the doubt ends, an inactive status only has the host asked.

Where nothing records an account's past (a `did:web`, or no audit log), its first commits wait for one head. A second head is needed only for commits that are dated before its lookup or in the future, or that came meanwhile. If the host names no head at all, its stream's last commit serves, as it did for a `did:web`: a host with no calls would otherwise never be relayed at such a directory. Those two allowances leave [an unrecorded absence](#what-is-left) open.

## Options

| Option | Outcome |
|---|---|
| Let a date vouch once the move is days old | Not built. It would spare a new relay the wait at hosts whose accounts have all moved there, and leave one more exception |
| Count the move's own check as the first head | Built, and taken out. A cached answer is then a first head, and a commit from before the departure a second |
| Two heads where nothing shows a move | Built. Six tests of repair failed, since an account's second commit waited for calls that were failing. That would be every account at such a directory |
| End the doubt when the stream has caught up | Not built. That is estimated from the host's dates, which is what a fast clock and a late stream defeat. So a moved account's short pauses stay untold until two of its commits have been confirmed |
| Keep one confirmed head in the account's row | The first version. A late commit reset it, and a later break then dropped what it had confirmed, in 5 of 1,000 seeds |
| Doubt each event that had waited for the directory | As in version 7. With no date to end it, a dispute put accounts in doubt that had never moved: 9 of 600 seeds lost a commit. Now only one from before the last relayed commit does |

## What a model-run check found in it

| Find | Mend |
|---|---|
| Calls that trailed by 45 s disowned valid commits | The 90 s |
| A stray by a fast clock came again in a new stream, after the doubt had ended, and went out as a `#sync` | A commit that does not chain, and is not above the highest stray, opens the doubt again |
| A stray with the rev of the true head, a `#sync`, was taken for that head | Any other commit of the head's rev is a stray |
| A dropped stray `#sync` made a `#sync` of the next valid commit | Only if the host had announced the account before it |
| Of 5,000 accounts that moved to one host with calls of 50 ms, half waited over 45 s | See below |

## Speed

All on virtual time, with 20 ms round trips to the host and the directory, and `--plc-unlimited`. The figure is the longest wait of any commit (`quick_test.go`).

| Accounts that move to one host, and keep writing | By a right clock | With revs dated before the move |
|---|---|---|
| 50 | 0.7 s | 10.8 s |
| 5,000, with 128 more calls at once and 1,024 jobs for the host | 2.6 s | 16.5 s |
| The same, with no pause between pages of marks that start checks | 1.7 s | 13.9 s |

Within the public limit a commit waited for one poll of the directory, and its host's answer for another. The first row was then 2.5 and 12.6 s, and the last 4.9 and 17.1 s. A first post ten minutes after a move took up to 2.3 s. A random test lost a commit whose answer was still waiting when the account moved back, 2.08 s later. A head lets out only commits that have passed the fence, so it now waits for no poll. That gives 1.0 and 11.8 s, 2.2 and 13.7 s, and 1.9 s.

Once one poll ended a round trip, the head's poll was put back on trial, since without it a commit can get its seq up to one poll after a further move. A first post then took at most 1.6 s. But 5,000 accounts with old dates took 16.7 to 17.2 s, because each check keeps its job while it waits. With 2,048 jobs for the host they took 14.5 to 15.6 s (four runs each). So it stays out: such a commit has passed the fence before that move, like a stranded one, which may come a minute after it.

The 1.9 s of a first post were luck. A host that has marks is looked at only every 3 s, and the post took up to 3 s at other phases of that timer. The first commit in doubt now reminds the host's reader, and the test meets every phase.

With calls of 50 ms, a model-run check had half of 5,000 wait over 45 s at 8 calls at once. With the second row's change 4,534 flowed within 15 s, and all within 25 s. The extra calls have slots of their own, so hosts that hang delay no ordinary check. A head that leaves the account in step ends its check, which saves one.

On the reference PDS and a loaded machine, the first post after a plain move took 0.5 and 0.8 s, and the second 0.2 s.

## A new account's first commits

They vanished if the account moved while they waited for the directory. There were two causes. The old host's commits were refused only after 30 s, so the `#sync` came at least that long after the new host's first commit. And a refused rev counted only if it was under 72 hours old, so with old revs none came.

If the change feed has lately amended the account, ingest now claims the refusal as soon as the directory names another host, while the commits go on waiting (`triage/foretell.go`). Under an identity that is less than an hour old, any rev counts. If the new host's lookup is answered before the old one's, the chain still begins with a commit, and the `#sync` follows.

Not built: a `#sync` for every first commit after a move. It would cost each account that moves in from an unread host its first post.

## Old logs, and the upgrade

The rules of versions 6 and 7 are in `version6.go`, `version7moves.go` and `version7lineage.go`. An account's row has the same layout, and needs no conversion: one whose last relayed commit is from another host is in doubt at its next. While the cluster is at version 7, repair sends a search that has found nothing, which gives the same safe outcome.

## The accounts' simulation

Its excuses `traceless` and `unsearched` copied the search. One excuse replaces them, from what happened: the commit was read before consumers had a commit that its host wrote after they had got another from there, no answer that reached the log was linked to it, and a break follows it. No stray is excused. Hosts now activate a first try, are read late, and keep their keys. The rules of version 7 let a stray out there, which `TestSabotageIsCaught` demands.

It has no directory without audit logs, and no `did:web`. In 4,000 new seeds no stray went out. Fifteen of them failed for a valid commit that was lost, late or made a `#sync`. Those that were read join a second reading or a tombstone with further faults. One was a commit in flight at a departure, whose old excuse is back. The others stay, with no excuse: 100224, 100343, 100886, 101702, 101740, 101840, 101846, 101934, 101935, 200439, 201046, 201204, 300342 and 300356, as the simulation then was.

## Cases that changed for a time

`feeds json-delay` showed 18 s at a host with no calls, whose first commit waited for its stream to catch up. `feeds update-after-restart` took its cursor during that wait. Such a commit now goes out once the calls are refused, and both hold. The cases of chains/04 showed while a `did:web` needed two heads, and hold again.

## What is left

- **An unrecorded absence.** It takes a round trip before the first lookup that nothing records, and a late stream. The stray then goes out if its host names no head for 90 s, or if one head has counted and a fast clock dates it between the lookup and its arrival. Closing it would hold every account's second commit at such a directory, and all accounts of a host with no calls.
- **Changes in a row.** Only one host's commits can be stranded at a time, and none while a second reading is due. So a commit in doubt can become a `#sync` at a third change within the minute, or if no head comes in that time. The simulation excuses that as `movedAgain`.
- A moved account with a gap waits as any other does, about 17 s at a silent host.
- A new relay parks the backlog of each account that has ever moved, until the stream reaches its head. Beyond the limits on parked commits, a `#sync` stands in. That was not measured.

## Tests that were replaced

Each demanded that a date, an activation or a search vouches, or was expected to fail.

| Old | New |
|---|---|
| `TestWhatFollowsItsHostsActivation…`, `TestAnAnnouncedFirstMoveMakesNoCommitWait`, `TestAFastClocksEarlyActivation…`, `TestWithNoWordFromTheHostALaterCommit…` | `TestNoDateOrActivationVouchesForAStray` |
| `TestAValidCommitGoesOutThoughNoHeadLeadsBackToIt`, `TestCommitsAfterAnAnnouncedFirstMoveOutlastABreak`, `TestARecordThatWasWrittenAtBothHosts…`, `TestNoDateDropsACommitThatTheExportBearsOut`, `TestAnEditBeforeASyncOfTheSameTree…`, `TestSomeCommitsBeforeABreakNeedNoTrace`, `TestConsumersAreToldAtOnceOfCommits…`, two of an unknown past | `TestASyncStandsInForACommitToWhichNoHeadLeadsBack` |
| `TestThreeMovesThatAreReadAtOnce…`, `TestTheSyncOfALaterActivation…`, `TestQuickMovesWhoseAnnouncements…` | `TestACommitInDoubtWaitsBehindAPauseForTheNextHead` |
| `TestACommitInDoubtOutlastsANewKey` | `TestACommitInDoubtAtAFurtherChangeWaitsForThePresentHostsHead`, which demands the commit again |
| `TestASlowClockWaitsOnceAfterAReturn` | `TestTheDoubtEndsWithASecondHead…` |
| `TestACommitBelowADeadBranchCountsAsAnnounced` | `TestASyncStandsInForACommitBelowADeadBranch` |
| `TestTheExportTellsValidCommitsFromStrays…`, `TestALaterEditCostsNoCommit…`, `TestASlowClockCostsNoCommit…` | `TestASyncStandsInForValidCommitsAndStrays…`, `TestTheCommitsAfterABreakGoOut…`, `TestASyncStandsInForACommitBeforeAGap…` |
| `TestACommitFromJustBeforeANewKeyGoesOut` | `TestASyncStandsInForACommitFromJustBeforeANewIdentity` |
| `TestAnOldCommitAndAStrayThatWereSetAsideCauseNoSync` | `TestAStrayThatWasSetAsideCausesNoSync`. A refused old commit now gives a `#sync` |
| The tests of the search, of an activation that is read again for its date, and of `export.Repo.Record` | None: that code is gone |

Some keep their names. Where a move or a first commit is by the way, the host now names its head first. `TestAStrayCommitStaysOutIfItsHostNamesNoHead` demands `desynchronized`, and the next commit only once the calls work. `TestCommitsFromAfterAReturnOutlastAnOutageAndADeactivation` gets its commits after the next activation. The `#sync` in `TestCommitsFromBeforeADepartureOutlastTheReturn` is of the last commit. Three tests of overtaken first commits take the `#sync` before the new host's commit as well as after it. `TestFeedChainsWhateverArrives` allows the relay's own `#sync` to repeat a rev, as P2 does: it had kept that away by old revs. The harness's directory now serves audit logs, but not to `test/regress/repair`. `TestRecordsFollowEachSync` has its short pause before its move.
