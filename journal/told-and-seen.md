# Accounts: what was told, and what was seen

## The problem

Thirteen known losses and wrong statuses had one cause. An account's debts were flags that one event set and another had to clear (`Missed`, `Refused`, `Unasked`, the mark, the text of `Trouble`), under five versions' rules at once.
The simulation could not see most of them, since it excused any `#sync` once an account had had a fault.

## The oracle

`test/dst/accounts/loss_test.go` demands each valid commit of an account's final history that the relay has read, and forbids each commit from an absence. An excuse covers only the commits that its cause met while they were on their way.
The world gained round trips under one key with stray writes, dated and folded moves, clocks that are up to two minutes wrong, and a gap before a host's `#sync`. With the rules of version 5 it fails at the second seed.

What it found in the new rules, each now a staged test:

| Find | Mend |
|---|---|
| An account's first commit passed one that a dispute had parked | It waits behind them |
| A slow export dropped a fork that was newer than itself | Only one that was parked before the fetch is dropped |
| A host replayed a stray commit after it had been dropped, and it went out | The absence is kept after the doubt ends |
| A second round trip, or a tombstone, shortened the absence | An open absence joins the next. An undone tombstone is no return |
| An answer from the absence, or a cached one, vouched for a stray commit | Only a question from after the return counts, and a head that is dated in the absence must stand for 10 s |
| A list hid a head, and the stream brought the activation before the sweep ended (X4) | Such an account is checked |

Two more have only the seeds as their test: a parked commit of a dead branch made a resync skip its wait for the stream, and a resync under a new key overtook commits that had been set aside.
Most early failures were the oracle's own: a stale or repeated batch counted as read, and a dropped backlog as owed.

## The design

A row has `told`, `seen`, `parking`, `move`, `place` and `ban`. Commands record what the host has shown, and end in `settle`, which announces a status that differs, keeps the account among its host's marks while anything else does, and checks eight invariants.
A broken one fails any test, and in the product is logged once: stopping would stop every voter at the same entry.

| Was | Is |
|---|---|
| The mark, and `Missed` for when it could not be set | One `Question`. The index follows from it, so a takedown, a hold or a move erases nothing. `HeadHidden` is left for an inactive account |
| `Unasked`, two graces and a deadline in the host's row | `StatusUnknown`, with no timer |
| `Trouble` read as state, in three places | `Settling` and `Hint`. No rule reads the note |
| A parked commit was keyed by its `since`, and displaced its twin. A `#sync` could not be parked | Keyed by since, rev and kind. A `#sync` is parked like a commit, and lets out all before it (X1, Y24) |
| Dates chose which commits waited after a return | All wait. The named head is followed back through the parked commits, and dates decide only behind a break |
| A sweep passed over marked and taken-down accounts | It compares all (U5) |
| Exports were given up by the class of the error | After 90 s of any failure (R126, R132) |
| `Conclude`, and 65 tests of the version | Five short functions, and none |

**The doubt after a return ends without a clock.** The first head that the host names may be from before the departure, with strays still behind it in the stream. A second, higher one was made after the return. So one or two commits wait.

**It is not shorter.** The package had 2,250 lines. It has about 2,600, beside 240 of the table and 1,670 that are frozen. Two timers went, and five came: a list's minute, a stalled stream's 100 s, hour and 72 hours, and the probe of a host whose stream is down.
In `BenchmarkMachine/warm-uniform` with 200,000 accounts, on a loaded machine, `settle` is under 1% of the profile, and CPU for each claim was 10.5 and 10.9 µs against 10.7 and 10.4. That benchmark had been running the rules of version 1. The index for `listRepos` takes about 41 bytes an account.

**Old logs.** 136 logs that the simulation wrote at 83d8e9e were replayed, and 135 gave the same state, byte for byte. The other was of version 2, where the change feed's notes are now filed by the hour and not the minute; no rule reads them.
After the upgrade no invariant was broken in their 1,224 rows. Six held accounts, which the feed had as active, were announced as `throttled`.

## What was not done as planned

- **The lag estimates stay.** They were to give way to an hour's wait, which was rejected. With two minutes at most, they are all that keeps the commits of a quiet host that runs later than that.
- **`Refused` stays** in another form, as the rev that was refused, and so do the rules for whether an account with no head should have had one.
- **Sweeps do not write `seen` for accounts in step**, and it is not dated by the epoch: that would be a write for each account. The sweep that follows each epoch compares instead.

## Limits: two histories that look the same

| Id | One | The other | The relay |
|---|---|---|---|
| L10 | A host lost a commit, and is silent | It is silent for three minutes, and then sends it | Must repair within two minutes, so sends a `#sync` |
| K44, M22 | The stream is gone, or brings only notices, for good | It brings the commits tomorrow | Says `desynchronized`, and waits 72 hours or one |
| K119, X6 | A stray commit, with a fast clock or no date for the move, and then a break or a deactivation | A valid commit, and then the same | Goes by the date. A `#sync` follows |
| AC2 | A stray from the millisecond of a return, and then a break or a deactivation | A valid commit from it, and then the same | [Holds or refuses it](the-tied-millisecond.md) |
| AC3 | With no audit log, a former host sends the only commit of an account that has left it | A stranger names the account | Leaves it to a sweep |
| G24 | A list shows a lost takedown | A cached list shows an old one | Believes it after a minute with no event |
| X5 | A listed account went back, and wrote | Its host listed it under a made-up rev | Relays the commit, and then a `#sync` |
| K11, K12 | A long run that the host has since dropped | A flood without end | A `#sync` |
| K25 | An op with no `prev` is all that changed | It hides others | A `#sync` |
| X16 | An account that is not listed and never writes | No account | Nothing |

## A quiet host's lost last commit

Silence counts only on a connection that is newer than the host's answer, so a new reader needed 53 s on virtual time, and `faults/mixed` allows 45 s after its last fault.
The row now has when a list first showed the head, and any later connection counts. `OutdatedCursor` starts a sweep at once, ahead of the dial that ingest makes 5 s later. It takes 37 s.
Taking `OutdatedCursor` as the start of the replay was rejected: a host that then takes 25 s to find its events would lose them.

## Tests that were replaced

| Old | New | Why |
|---|---|---|
| `TestASecondRestoreWaitsForTheHostAfresh`, `TestARestoreWaitsForAHostThatAnswersSlowly`, the row "its host never answers" | `TestARestoredAccountIsShownAsItWasToldUntilItsHostAnswers` | They asserted X8 |
| Three tests of returns in `moves_test.go` | The same, with the host's word added | Every commit now waits for it |
| Five tests of a list that is read in a check | `TestAListsStatusCountsOnlyOnceItHasStood`, `TestAListedStatusIsFirmOnceItHasStoodWithNoEventBetween`, `TestALostTakedownIsFoundInTheListAlone` | A check reads no status from the list |
| Three rows of `TestJudge` on an owed `#identity`; the policy's test of Y24 | `TestAChangeOfIdentityIsAnnouncedOnce`, `TestCommitsFromBeforeADepartureOutlastTheReturn` | The state does both |
| `TestASweepFindsAResetThatNoStreamShows` with no regular sweeps | The same, reversed | It is now found there too |
| The seeds of U4 and U5 | Two stories | Seeds reshuffle |
| The open tests of L10, K11, K12 and K25 | Tests of the safe error | They are limits |
| `TestFeedsWordIsKeptForAMinuteOrTwoBeforeVersion5` | None | No leader runs at that version now |
| The rolling upgrade's two resyncs | Awaited after the upgrade | Repairs wait for version 6 |

Of the old cases of L10, L12, W7, W8, W9, S2, S9 and O3, 51 of 53 held at the first landing. `Caveat15` is K17, and `Caveat8` [asks for something wrong](bugs/bug-K119-stray-commit.md).

## Details that left the manual

| What happened | Consumers get |
|---|---|
| Commits came out of order | The commits, in order |
| Commits are missing, or the host built on a [refused](../docs/verification.md) one | A `#sync` at the first commit after the gap, then the later commits |
| A forgery or a replay | Nothing |
| The host went back to an older rev | `active: true` with the status `desynchronized`, once the host has kept to that rev for 10 s. At its first higher rev, a `#sync` and a plain `active: true` |
| The host's stream is down, or brings no commits, and lacks its head | `desynchronized` too, and a plain `active: true` after the commits or a [late `#sync`](../docs/promises.md#completeness) |
| An account returns to a former host | Its next one or two commits once the host has named them, and none from its absence |
| The host's head is over 5 minutes in the future | A `#sync` once that time is near |
| An `#account` was lost | The host's present status, once a check finds it and the host has kept to it for 10 s. If only `listRepos` gives it, for a minute |
| The host does not have the account | `active: false`, with no status |
| An account returns from deletion or redaction | A `#sync`, which may repeat its last rev |

## A model-run review

A reader who had written none of this staged what the code overlooks. Each find failed on the program as it was. Those on whole nodes also run with their trigger left out.

| Find | Mend | Test |
|---|---|---|
| With no answer from the host, the highest parked rev stood in for its head, so a stray vouched for itself | An export decides, or else the date | `TestAStrayCommitGoesByItsDateIfItsHostNamesNoHead` |
| Only the last host counted as a former one. After A, B, C and A a stray went out | The row lists up to 16 earlier hosts. Beyond that every move is a return | `TestAStrayCommitNeverGoesOutAfterAReturnByWayOfSeveralHosts` |
| F5 was mended only for parked commits. A batch that had waited for the directory got its seqs after its stores had gone, and the feed stopped | One rule, `Readable`, for parked commits, batches and pieces. The session ends, and ingest stores the batch again | `TestACommitThatHasWaitedForTheDirectoryGetsNoSeqWithoutItsCopies` |
| Disputed commits had a second copy of the rules, which lacked that of redactions. Found by reading | One copy | `TestARedactedCommitThatIsDisputedAfterARestoreIsNotParked` |
| A deactivation in a backlog counted as the host's first head, and behind 64 commits ended the doubt | Only the host's heads count. Behind 64, dates go on deciding | `TestAPauseFromBeforeTheDepartureEndsNoDoubt` |
| A visit that the feed folded into one change shortened the absence | The departure is kept | `TestAVisitThatTheFeedFoldsDoesNotShortenTheAbsence` |
| A head that was cached for over 10 s vouched for a stray, against newer commits | It must then stand for 90 s | A story |
| A former host's `deactivated` went out after the return, and stood until a sweep | It is refused if it came before the return, and otherwise checked. So is any that is older than the head | `TestWhatAFormerHostSaidDuringAnAbsenceDoesNotLast` |
| A reset counted as compared though lookups had failed, and a new reader forgot the rest | It is not recorded then | `TestAResetIsComparedAgainAfterARestartIfTheDirectoryGaveNoAnswer` |
| `OutdatedCursor` started no sweep if the very next seq followed at once | One for each such connection | A story |

**The oracle.** The last six rows came from it, one by a wrong guess at a seed. It had not passed 20,000 seeds:

| Seeds | Run | Failed |
|---|---|---|
| From 1,000,001, before the review | About 13,500 | 3 |
| From 2,000,001, after the first mends | About 14,200 | 5, of which two were the simulation's: a drop had no digest, and a guard read the leader's cursor for the reader's |
| From 3,000,001 | About 16,900 | 1 |
| 3,000,001 to 3,024,000, after every mend | 24,000 | 0 |
| 5,000,001 to 5,020,000, at 73df5dbb | 20,000 | 1: an undone tombstone counted as a move, so a first commit that the stream had lost passed for one that the account came with |
| 6,000,001 to 6,020,000, at 00df5251 | 20,000 | 4. In one, a parked commit of a dead branch with a higher rev lay before good ones, and a `#sync` passed them. Three were the oracle's: it took a commit that the stream had lost for read, since another host's `#sync` of that head had been refused |
| 7,000,001 to 7,020,000, at dd0f43d9 | 20,000 | 6. Two had one cause, now mended: a host's repeat of a first commit that was set aside let its successor go first. The first guess, an echo that overtook a probe, was wrong. Two more pass since parked commits are numbered as they come: a dead branch's higher rev had made an export from before a rewind seem newer than the commits after it. Two were left. In 7012135 sweeps are off, and an account moved to a silent host before any of its commits was read. In 7002873 a stray bears the millisecond of the return, which is all that the directory dates. They are AC3 and AC2, and the oracle was left as it is |
| 8,000,001 to 8,020,000, at e89d657d | 20,000 | 2. Several moves on one page of the directory's feed hid when the absence began, which is mended. In 8013069, AC1, dates had to judge, and by reading took a dead branch with the highest rev for the history |
| 9,000,001 to 9,020,000, at 1b930303 | 20,000 | 0 |

At one failure in several thousand, each round found a rarer bug, so more seeds may find another.

Its eight excuses each name a stated limit, and none was widened. In 14,000 seeds 5.27 M commits were delivered and 0.66 M excused: 357,000 by an operator's act, 262,000 since the directory named another host or key, 21,000 as set aside and then lost by the host, 17,000 below a rewind, and 2,000 by three others. `pausedHost` was never needed. 307 strays went out, with a wrong clock or an unseen departure.
The second is wider than P3: it stands even if the account returns, so only staged tests demand those commits. The simulation also has its own copy of repair's job and sweep, whose hosts never fail a call while their stream works. That hid the first find.

**Replaced tests.** Each in the table above has one as strict, or asserted a bug. Those of L10, K11, K12 and K25 are weaker on purpose, as limits. The six of lost changes and awaited accounts are covered by `wentback_test.go` and `triage/aside_test.go`, which demand the events and not only a check. One thing is no longer tested because it is no longer done: correcting a silent account after a lost change.

**`faults/mixed`** passed 4 runs of 4, and 9 of 9 of a smaller copy on virtual time with kills until its end. It can still fail by chance. In one run the last repair came 62 s after the last restart, and passed only because others came between. That is within the promised two minutes, and beyond the scenario's 45 s.

## The last three seeds, and a second reading

| Cause | Rule | Test |
|---|---|---|
| AC1. After a rewind a dead branch can have the highest rev. At a deactivation, with no export, or as a named head it disowned the commits that came after it | A history or an answer disowns only what was parked before it. Dates decide for the rest | `TestADeadBranchDisownsNoCommitThatCameAfterIt` |
| The numbers of parked commits began again once all had gone, as at a tombstone | Each has the number of its question. A counter and two fields went | `TestAnExportDropsNoLaterForkThoughAllThatWasParkedHasGoneMeanwhile` |
| AC2. The stray was 3 ms older than the return, and its rev 3 ms ahead. The deactivation behind it was dated in the absence | Such a deactivation vouches for no later rev | `TestADeactivationFromTheAbsenceVouchesForNoLaterRev` |
| AC3. Only a verified commit from a former host had the new one asked. It also showed with sweeps on, at a host with no list | So does a refused one, if the audit log names its host | `TestAnAccountThatMovedToASilentHostIsFoundByItsFormerHostsCommit` |
| The departure from A was dated too late if a page had B, C and B, or the way led through no host, so a stray went out. After a new handle it was too early, so a commit was lost | A change carries its first stay, and the state holds that against the host that was left | `TestAnAbsenceBeginsWhenTheDirectoryFirstNamesAnotherHost`, whose first row replaces an earlier test |
| A host that had held the account over its limit was no former one, so a stray went out | It is among the earlier hosts | `TestAHostAtWhichAnAccountWasHeldIsAFormerOne` |
| An activation was lost, and after a reset the host showed only a rewound commit. The account stayed inactive until a sweep | Any commit that is not known to precede the status has it checked | `TestAnOldRevAfterAResetHasAnInactiveAccountChecked` |
| An export dropped only the first commit of a dead branch, and the feed ended at the last | The rest goes too, if the stream has left it as well | `TestAnExportDropsAllOfABranchThatTheStreamHasLeftToo` |
| A slow lookup crossed a query. Its answer let new events through, and counted as too old for those that were set aside, which were lost | An answer that bears them out always counts, until a later question | `TestAnswersThatCrossLetNoEventPassThoseThatWereSetAside` |

**What lost.**

- Counting the millisecond of a return as absence is the safe error, and one line. But 38 of 2,000 seeds then lose a valid commit, since simulated hosts write at the instant of the return, so it needs a wider excuse. Holding such a commit through any deactivation passed those seeds, and failed `TestCommitsFromAfterAReturnOutlastAnOutageAndADeactivation`. What is left equals a clock that is 1 ms fast, and P3 names it.
- Believing every refusal, for AC3, would let a stranger fill any host's checks and its count of accounts.
- Dropping every parked commit that came before the head's, at an export, lost good ones behind a late commit.

**The oracle's checks and excuses are unchanged.** Its world gained the audit log, folds operations as the follower does, and no longer gives two commits one rev. Its last change, dd0f43d9, is as strict: only a commit's own host sends it as a commit.

Random seeds had become slow to find anything. So a copy drew round trips, rewinds, moves, pauses, gaps, tombstones, disputes and lost activations in three runs of four, and other faults seldom. The last two rows above came from it.

| Seeds | Run | Failed |
|---|---|---|
| 11,000,001 to 11,020,000, at 198720ae, before these mends | 20,000 | 0 |
| 900,000,001 to 900,025,000 of the copy, as the mends came | 25,000 | 3: the last two rows, and the repeated rev. None in the last 8,000 |
| 10,000,001 to 10,020,000, at 9c78a78f | 20,000 | 1: the lost activation, in 10005104 |
| The same, at 1165d25c, which mends that | 20,000 | 0 |
| 12,000,001 to 12,006,000, at fe87adbb | 6,000 | 0 |
| 12,006,001 to 12,020,000, with the same rules | 14,000 | 1: AC4, in 12007064 |
| 13,000,001 to 13,020,000, at 0207232e, which mends that | 20,000 | 1: 13009404, the simulation's own |
| 14,000,001 to 14,020,000, at 3bc462d6, with [the tie](the-tied-millisecond.md) and [late audit logs](waiting-for-audit-logs.md) | 20,000 | 0 |
| 14,020,001 to 14,040,000, at 923a2460, which mends AC7 | 20,000 | 1: 14031156 loses a valid commit after a round trip, since [an activation was refused](the-tied-millisecond.md#an-activation-that-is-not-relayed) |
| 16,000,001 to 16,020,000, at 4f5083d4, which mends that | 20,000 | 2: 16014658 and 16000337. Both also fail without that mend |
| 16,020,001 to 16,040,000, at 3992c5f8, which mends those and has [first lookups](first-lookups.md) | 20,000 | 1: 16025388. Another range, run for first lookups, found 15000871 |
| 16,040,001 to 16,060,000, at 1d0f3f89, which mends those | 20,000 | 0 |
| 16,060,001 to 16,080,000, at 8fe2c949, with [leads that outlast a leader](unseen-moves.md) | 20,000 | 2: 16078778, and 16065860, the simulation's own. Both also fail before 4f5083d4 |
| The same, with both mends | 20,000 | 0 |
| 16,080,001 to 16,100,000, at 1c0f670f | 20,000 | 1: 16086575, a mistake in the new check. A clock that was set back dated a stray before the departure, but in an earlier time at another host, which the check took for the absence. The old check passes it, and so does the mended one |
| 16,100,001 to 16,120,000, at ff154c8a, with every mend | 20,000 | 0 |

**AC4.** An account moved to an unknown host before any of its events was read, so the move was not followed. It was then taken down and restored, which announced it as active. A restore gave it a home only at a known host, so its check never came due.
Now the restore makes that host a candidate, as a move does, and it must pass the same admission. `TestARestoredAccountIsCheckedAtAHostThatWasNeverRead` stages it.
The end of a host's takedown does not: its accounts had homes, and lose them only if a host is turned away.

**Seed 13009404.** An account of which nothing was read moved to a host, and wrote there before the relay came to it. Such an account is only listed, once a sweep has looked it up.
The simulation's sweep lacked that lookup. `TestAnUnreadAccountThatWroteBeforeItsNewHostWasAddedIsListed` stages the case on whole nodes, and needed no mend. Both sweeps now sort a list by `policy.Compare`, and the seed passes.

**Seed 16014658** let a stray out. An account made a round trip before any of its events was read, so both moves were dated while it had no home. A former host's commit then had its first commit sought, which gave it a home, and that counted as one more move, with no date.
Now only a change in the directory is a move. It is also noted when there is no room for the new host, which the second noting had covered in part. `TestSeekingAFirstCommitKeepsTheDatesOfAnAbsence` stages it.

**Seed 16000337** never announced an account, with sweeps off. A reset had lost its only commit. The sweep that followed saw that, but a tombstone came before its report, which was dropped as a stranger's. The tombstone was later undone.
Widening the oracle's excuse for such accounts would have been one line. Instead a former host's list now counts as its commit does, and the question outlasts the tombstone, whose end is no return. `TestAFormerHostsListHasAnUnreadAccountChecked` stages it, and a move in its place.
Former hosts are known by a checksum, which a stranger can match. That gains it a check in each sweep, only of accounts that have moved and have no head.

**Seeds 16025388 and 15000871** had one cause: an event from behind its host's cursor was taken for the account's last word.
In the first, an account's first commit waited for the directory through a reset, which lost its later ones, and through the sweep, which found a tombstone. In the second, a dispute refused a deactivation and an activation, and the host later repeated both. The activation had the cursor's own seq and was skipped, so the account stayed inactive.
That seed passes before 4f5083d4, but its staged test does not depend on that change.
Now such an event goes out and has its account checked, if it is from an earlier epoch or changes the status (`overtaken_test.go`). Checking after every event that was set aside was rejected: an outage of the directory would end with a check of each account that wrote.
The repeated status is wrong until that check, which takes 10 s or more.

**Seed 16078778** left an account inactive. It is 10005104 again: an activation was lost, and after a reset the only sign was a rewound commit. The state had been mended, but ingest has its own copy of that rule, by which it drops replays unverified, and that had not.
Ingest now notes a deactivation as it arrives, and reports such a commit (`TestAnOldRevAfterAResetMarksOnlyAnInactiveAccount`). Asking the leader for the status would not do: the deactivation was 76 ms older, and could still be on its way.

**Seed 16065860 replaced a check of the oracle's.** A stray was made 9 ms before a return, and a break followed. Simulated revs run ahead in a burst, and this one lay after the return, so the relay could not tell it from a valid commit. P3 names that limit. But the oracle took a clock for wrong only from 10 ms on.
It now excuses a stray if its host's clock is off, or if its rev or a stray successor's lies outside the absence. That is wider for an error of under 10 ms that crosses the return, as in 7002873, which is left to its staged test. It is narrower for a rev that is further off and still within the absence.
In the same 20,000 seeds it excused 359 strays, and the old check 358. Going by the stray's own rev alone was tried, and failed 3 of 3,000 seeds.

## What is left

- More seeds may well find another rare cause: the last 120,000 found four of the relay's. Draw them as the copy did.
- [Moves of accounts that were never read](unseen-moves.md#what-is-left) leave some accounts to a sweep.
- Commits that are parked when their account moves are dropped, though they passed the fence before the move. Letting them out first was weighed and not built. They would get their seqs once the relay knew of the move, and mostly of a new key, which P2 and P3 forbid: a consumer that checks them against the directory would refuse them.
- A new host's commit from under 2 s before the move waits for no head, so that an ordinary move costs no time.
