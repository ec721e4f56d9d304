# Resuming a host's stream with an overlap

## The problem

A host can lose its stream or go back to a backup, and need not say `FutureCursor`. The reader took whatever followed its cursor, and looked for a new stream afterwards: by glances on a second connection, look-backs, a hold on resyncs (retracing), and dates. Five rows of lost data came from that, after three to five fixes each: known/04, t-core/10, a restart in a new stream, chains/11 and an endless search. A model-run review found a sixth with no `#sync`: a new account's two posts below the cursor were missed, since its third began the chain before the look-back.

All have one cause. An event was taken before the stream was known to be ours.

## The rule

A connection begins three seqs before the cursor, and nothing is taken until the cursor's event has come again (`stream/overlap.go`). From version 8 the state keeps the two positions before the cursor as *marks*, and the end of a dropped backlog as the *floor* (`model/marks.go`).

| What the connection shows | What follows |
|---|---|
| The cursor's event | It goes on |
| A mark, and then an event beyond the cursor | It goes on: only the cursor's event was erased |
| Another event at a known seq, `FutureCursor`, or unknown events and then one beyond the cursor | The cursor goes back to the last mark that matched, and that is stored. With none, the marks are asked for, and then it is the floor or 0 |
| A first event beyond the cursor | The same, if the host is known to replay. Otherwise that event waits while a second connection asks for cursor 0 |
| Silence for 15 s | The cursor stays, and the host is asked from its oldest event. Only unknown events that end before the cursor set it back |

Since going back is stored, a restart in the new stream loses nothing, and no resync needs to be held.

Only proof leads below the floor: a differing event at or under it, `FutureCursor`, an oldest event that is lower or other than the one which `drop-backlog` saw, or a commit that is newer than the drop by five minutes. A drop from before version 8 has no recorded end. Its floor is the cursor at the step to 8, and until then the cursor at which each reader starts.

The search for the oldest cursor of a host that refuses 0 runs on the one connection. A question whose dial fails is put again, after a pause that grows to 4 s.

## Where this differs from the prototype

| The prototype | Here | Why |
|---|---|---|
| A silence of 30 s stored cursor 0 | A silence stores nothing | A large host that hangs for half a minute would have had its whole window judged again. If its answer to cursor 0 is over 100,000 seqs back, it first gets 90 s more near the cursor |
| Every dial reached back two batches | Only if they are within 32 seqs, and otherwise after a mismatch | A batch's position can jump by a whole wait for the directory |
| Each host stored its first event | `drop-backlog` records the oldest one | Only a floor needs it, and the state sees positions, not first events |

## What it costs

A dial repeats 3 events where it repeated 1, and at most 33 at a busy host. They are parsed, and not verified or stored. A row grows by about 35 bytes, by the arithmetic. Nothing was timed. A quiet host that lets events expire without a notice gets one more dial for each connection, where it got one every ten minutes.

If an account is deleted while its host is not connected, and it wrote the cursor's event and both marks, the host is read again from its oldest event. So it is at version 7, which stores no marks, for the cursor's event alone. `TestADeletionThatErasesTheOverlapRepeatsAndLosesNothing` shows on the reference PDS that consumers see nothing of it.

## What failed

| Attempt | What showed it |
|---|---|
| A floor was lowered to the cursor when that went below it. In a new stream it then hid events | The seeded model, at seed 106. A new epoch now lifts it |
| With no glances, a silent host's refusals of a second connection were counted late, and a repair took over two minutes | `TestAHostThatTakesOneSubscriptionIsRepairedInTwoMinutes`. For a connection that has brought nothing they now count from its opening |
| A first event beyond the cursor was taken from any host that had not replayed to this reader. That missed a reset whose overlap was erased, which a look-back had found | A model-run check, in 2 of 1,600 scripts. So one question on a second connection is left: `TestAResetIsSeenThoughItsWholeOverlapIsErased` |
| The narrower cursor after `OutdatedCursor` was forgotten at a failed dial, so a strict host that is slow to let go was never read | The same check: `TestAStrictHostThatIsSlowToLetGoIsReadThoughItsOverlapHasExpired` |
| After going back, repair gave a slow host only 30 s to begin the new stream | The same scripts. It now gets the 90 s of any replay |
| A mark was written as an array, which is not omitted when it is zero. A drop at version 7 would have stopped the old voters | `TestThisTreeAppliesTheLastReleasesLogsAsThatDid` |

## What is left

- A host that takes one connection, has not replayed to this reader, and whose new stream lacks all three seqs, looks like one that replays nothing. Its event is taken, and its list is compared.
- `#identity` and `#account` have no content but their account and status, so one can match by chance in another stream.
- A host that goes back into a dropped backlog has the rest of it relayed, as before. Nothing says which of the events there are new.
- A host that calls the overlap outdated, and then takes over 30 s to begin its replay, gets a `#sync`. That needed the cursor's own event to have expired, and now needs only the one three before.
- A floor from before version 8, or from a restore, has no oldest event. A new stream below it shows only by its dates, up to five minutes late.

`TestAResetIsSeenThoughItsWholeOverlapIsErased` and `TestAResetIsSeenThoughItHasTheSameNoticeAtTheCursor` expect the first two to fail, as "an unseen new stream".

### A later attempt at those two

**A commit among the marks.** In the seeded model, half the events were made one and the same `#identity`. A commit was then missed or overtaken at 170 of 5,000 hosts. A prototype kept the last commit as a further mark, dialled from there within 100,000 seqs, and took any later commit in the overlap as proof of a new stream. That left 41, although the model stored that mark perfectly, which the state cannot: it sees claims, and those run ahead of the cursor. In the one that was read, a drop and a reset had come before. It would also add a stored field, and make a quiet host call more cursors outdated. It narrows the bug and does not close it, so it was taken out.

| Not built | Why |
|---|---|
| Put a notice's time into its digest | A host that dates its replays anew would be read again at each dial, and its notices relayed twice |
| Store that a host has replayed, so that its next reader may hang up | A host that has never been dialled twice stays. There only a hang-up tells the two apart, and it loses the live events of a host that replays nothing |

## Tests

`TestAStreamIsResumedWithNoEventMissedOrOvertaken` plays 5,000 seeded hosts that send no `FutureCursor` or `OutdatedCursor`, ignore the cursor, replay nothing, start slowly, erase events and go back, with and without stored marks. It demands that no event is missed or overtaken, and that no dropped one is taken. The five rows' tests no longer expect a bug.

| Old test | Now | Reason |
|---|---|---|
| `TestALongRetryAfterLeavesNoLiveConnectionUnread` | `TestALongRetryAfterLetsNoEventExpireUnread` | It demanded a connection with no cursor, and the search now ends at one. The new one demands 150 of 150 commits. If that host also needs 300 ms to let go, its `Retry-After` outlasts its window, and a second test demands 138 |
| `TestAGlanceHoldsItsCommitsAgainstTheirAccounts` | The seeded model | Glances are gone |
| `TestASearchThatGetsNoAnswersIsFinishedBesideTheLiveConnection`, `TestASearchWithNoLiveConnectionEndsAtTheLowestCursorOfAQuietHost` | `TestTheOldestCursorIsFound` | It no longer accepts a live connection in place of the oldest cursor |
| The rows of `TestTracker` | The same, with the overlap's cursors | "cursor's event was erased" became four rows. "host ignores the cursor" now skips its old events |
