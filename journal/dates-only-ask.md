# A date raises a doubt, and never settles one

From version 8 on, [only heads count](only-heads-count.md). [Later work](bugs/bug-a-break-after-a-move.md) has won back most of what this rule cost, and mended the seeds that are named here.

## The problem

A host can write while an account is elsewhere, and be read only after the account has come to it. Up to version 6 the relay knew that of a return, and of events that ingest had seen wait for 2 s. Where the host's head did not show which commits were strays, dates decided, in both directions. Statuses went out, and were checked afterwards.

So six finds had one cause. A date let a stray out (known/02), no date was looked at (accounts/01, accounts/04, chains/13), or a guessed date dropped valid commits (accounts/02, chains/08).

## The rule

It is in `accounts/doubts.go`, from version 7 on, and is the same for every move.

An event is *sure* to be from after the move in two cases:

- It is dated over five minutes after it. A host whose clock is further ahead has its commits refused, if they are read at once.
- It follows, in the host's stream, an activation that is dated after the move and not over 10 s into the future. The reference host sends one at each move, so an ordinary move waits for nothing. It may be 10 s older than the move, for a slow clock, and since an undated move is mostly heard of through that very activation. Without that, a soak lost a `did:web`'s last commits before its deletion.

| Any other | Becomes |
|---|---|
| Commit or `#sync` | Parked until the host's head, or a sure commit, is followed back to it. Before a break it is dropped, and the break's `#sync` stands in. Before an inactive status it stays parked |
| Inactive status | A question to the host. If the host then lacks the account, the withheld status gives the reason, so a real deletion is still told as one |

After a first move the doubt ends with the new host's first relayed commit, so a slow clock waits once. The departure's date is no longer used to keep or drop anything.

## Options

| Option | Outcome |
|---|---|
| Better dates: the departure from the audit log, none for an unknown past | Not built. It mends two finds, and a wrong clock still lets a stray out |
| Doubt only what is dated before the move | Not built. A clock that is 40 s fast would bring accounts/01 back |
| Doubt everything until the stream has caught up after the move | Not built. On a quiet host that takes a second dial and 17 s for each move |
| Measure the host's clock by its `Date` header | Not built. That has whole seconds, and may be a proxy's |

## What it costs

A valid commit that is not sure, and that a break follows before the host has been asked, is now dropped behind that break's `#sync`. Version 6 relayed it if its date lay outside the absence. The same bytes come from a stray with a wrong clock, so one of the two errors has to be made, and this one is told.

## What the soaks found in it

| Fault of the first version | Mend | Test |
|---|---|---|
| A commit that had waited went out after a withheld `deleted`, and erased it. Consumers got only `active: false` | Only the host's answer or next status ends it | `TestAWithheldStatusOutlastsTheCommitsBeforeItAndACachedList` |
| While a document was missing, the host's head was followed back without the commits that were set aside. That looked like a break | No head is taken then, as no resync is | `TestACommitInDoubtOutlastsALossOfItsDocument` |

Reading found a third: a host could raise and end the doubt by turns, and have all its parked commits read each time. Beyond 64 that now happens once between two checks.

## What its check found

A model-run check of the first version, on real processes. Each has a test in `doubts_test.go` that failed before.

| Find | Mend |
|---|---|
| After a round trip between reference hosts, three commits were dropped with no break: an import makes up a rev for its head | The head is known by its CID |
| A first move that was announced by a clock 0.5 s slow lost the commits before a break | The 10 s above |
| So did a `did:web`'s, if it was read late, since all its backlog was older than the lookup | After an undated first move, what follows the host's last activation is kept before a break or a pause. It still waits for the head |
| A write just before the move ended the new host's hour, and a false `deactivated` or `deleted` went out | Only a commit that is dated after the move does |
| A stray that was parked during a check went out when the host named the head below it | Only a second head, which the stream has brought, ends the doubt for later commits |
| One failed request for an audit log counted as a return at that moment, so the whole backlog of an account that never moved was unsure | With an unknown past, only what is dated before the last operation is unsure, as in version 6. All still waits for the head |
| A commit in doubt waited in silence while its host's calls failed | After 90 s consumers are told `desynchronized` |
| Commits were dropped before a break whose `#sync` did not come, since the other host had signed the head | Consumers are told `desynchronized` at once |
| A clock that was 2 s fast made an announcement void | It may be 10 s ahead |

The simulation then found that two of these mends went too far. A status from before a lookup with no log is withheld again, and the 10 s do not reach behind a departure.

Four stay, with tests that are expected to fail. A new key drops the commits that are in doubt. At a host with one subscription a pause overtakes commits that are set aside, as it did before. A withheld deletion is never told if its host never answers again. And an account posts, leaves, posts at the other host and returns, all unread. The other host's commit is a break, so the first posts are dropped. A slow clock's strays would look the same.

## The accounts' simulation (V66, V67)

It had passed all six finds. It now excuses no stray, forbids a status from an absence, demands the commits before a last inactive status, and demands those in flight at a departure once the account returns. Its hosts give up a move and try again, fail their calls, miss a frame and take one subscription, and its audit logs fail. Under the rules of version 6 it fails in four ways, which `TestSabotageIsCaught` demands.

Two excuses are wider. That for an unsure commit before a break covers every move and clock. That for commits which waited for the directory covers a deletion meanwhile. It still has its own copy of repair's job, and no `did:web`.

**It still finds losses.** Of seeds 1 to 3,000, before the last two mends, eight lost a valid commit. One relayed an old `deleted` that its host repeated under a new seq after the doubt had ended. As far as their traces were read, each loss joins a second reading or a doubt with two or more other faults: one subscription, a rewind, a tombstone, a late commit. No excuse was added for them. One is staged in `TestALateCommitCostsNoneThatAHostWithOneSubscriptionHasSetAside`, which is expected to fail.

## What is left

A host whose clock is fast can announce an account as active shortly before the move, with a date after it. If the relay reads that only later, what follows it counts as sure. After an undated first move, any earlier activation lets out a stray that a break follows. A clock that is over five minutes fast hides a stray too, if its stream is read so late that the rev is no longer refused. The reference host refuses to activate an account that the directory does not give it.

## Tests that were replaced

| Test | Change | Why |
|---|---|---|
| `TestAFirstMoveMakesNoCommitWait` | `TestAnAnnouncedFirstMoveMakesNoCommitWait` | It demanded accounts/04 |
| The four tests of ties, `TestAnAbsenceBeginsWhen…`, and `TestWithNoWordFromTheHostOnly…`, now `TestBeforeVersion7DatesDecide…` | Those that demand a date's verdict run at version 6, whose logs are still replayed. `doubts_test.go` has the same histories under three clocks | They demanded that dates settle |
| `TestCommitsFromAfterAReturnOutlast…`, `TestAStrayCommitGoesByItsDate…`, `TestADeadBranchDisowns…` | The host announces the return | Without that, a fast clock's strays look the same |
| `TestCommitsFromBeforeADepartureOutlastTheReturn`, `TestAReturnThatIsHeardOfLate…` | The `#sync` is of the same tree, and the deactivation ends | Otherwise a slow clock's strays look the same |
| `TestWhatAFormerHostSaid…`, `TestADeactivationFromTheAbsence…`, the undated row of `TestACommitMadeWhile…` | The status or the stray must not go out | They demanded the bug |
| Three that park a commit before a move or a new key | That commit is a disputed one | They demanded known/07 |
| Twelve with a move by the way | The host names its head, or the event is dated five minutes later | The wait is new |

The check judged seven of these weaker, `TestSeekingAFirstCommit…` and `TestAGapAfterAReturn…` among them. `TestAValidCommitGoesOutThoughItsHostCannotConfirmIt` keeps such demands: it must pass at version 6, and is expected to fail at 7.
