# What the search after a move got wrong

**Found by** a model-run check of [the search's mends](bug-a-break-after-a-move.md), on real lone nodes, each with a control.

## The same record at both hosts let strays out

**How it showed.** While an account was away, an old session posted at its former host, deleted that, and put a record under a TID. The same put was made at the present host. After the return all three strays went out.

**Cause.** The search took any TID for one that only that commit can have minted. A client can choose it.

**A fix that was undone.** No trace counted for a commit that was dated within an absence which the directory had dated. The next model-run check showed that this lost a valid commit: its new host's clock was 3 s slow, and a gap followed. So did any commit that a new host wrote just before the move. The simulation needed a new excuse for about 1,100 of 484,000 commits. Its seed 301 failed all the same: a failed audit log left the start of the absence unknown, and two commits from before the departure were dropped.

That loss takes only a slow clock and a gap. The strays take a client that writes one record under one TID at two hosts, and a `#sync` follows them. So the rule and its excuse are gone, and seeds 1 to 1,000 pass.

**Still open.** A valid commit by a slow clock gives the relay the same frames and the same export, so only deleting the search would end it. Without the search the simulation dropped 11,333 valid commits in 3,000 seeds. Asking more of a commit with such a date was considered: a TID that the host has minted, or an activation after it. Each still lets the date decide for some valid commit.

**Tests.** `TestASlowClockCostsNoCommitBeforeAGapAfterAMove` and `TestNoDateDropsACommitThatTheExportBearsOut` fail with that rule. `TestARecordThatWasWrittenAtBothHostsLetsNoStrayOut` is expected to fail.

## Three quick moves, and then two pauses

After three announced moves that are read at once, only the last activation counts, since by a fast clock the first may be of the first stay. The commits between two activations wait for a head, which an inactive account does not show. An activation, a commit, a pause and an activation are also what a first stay, a stray and a return put on that stream. They go out when the account is active again.

**Fix, in part.** The reference host follows each activation with a `#sync` of its head. One that follows the last activation now serves as that head, before a pause, a new key or a move. It must be of the highest parked rev, and dated after the move, and no commit below it may need a search. On reference hosts, the two posts before a pause, a resumption and a pause now come before that status.

**Still open** for a takedown that is lifted and made again, since that brings no `#sync`. Counting the activations was worked through and rejected. A pause and a resumption in the first stay, by a clock that is ahead by more than the absence lasted, give the same stream. That would let a stray out for good, to hasten commits of an account that is taken down.

**Tests.** The first row of `TestTheSyncOfALaterActivationVouchesAfterThreeQuickMoves` fails without the fix. `TestThreeMovesThatAreReadAtOnceCostNoCommitBeforeTwoPauses` is expected to fail.

## One later unlike dropped a whole run

**How it showed.** A like, five posts, a round trip, a post and an unlike, all unread. None of the first six went out.

**Cause.** The export lacked the like, which refuted every commit that built on it.

**Fix.** The search also reads the parked commits that are sure to be from after the move, or that lead to the host's head. What their ops have replaced counts as being in the export. A stray's own delete is not among them, so it bears out nothing.

**Left.** An edit that was made within the gap, or at the other host, shows in no frame that the relay has. The next model-run check found four more that the search misses, though the relay has their frames: one that comes after the head was named and before the export, one before a `#sync` of the same tree, one before a second break, and one behind 1,000 commits. They need the history to be followed back from the export's own head, and through commits that are borne out. That was not tried. `TestAnEditBeforeASyncOfTheSameTreeIsConfirmed` is expected to fail, and the oracle's `traceless` still excuses them all.

**Cost.** A search reads up to 1,000 more frames from the stores.

**Test.** All four rows of `TestALaterEditCostsNoCommitBeforeABreak` fail without the fix. Each has two strays too.

## A slow export was waited for four times

**How it showed.** With an export that takes 30 s, the gap was mended after about 140 s.

**Cause.** A host gets a rest of twice a download's time, and one lay between the search and the resync.

**Fix.** A search's rest is added to that of the next check, once. The export is still fetched twice, so one that takes a minute still misses the two minutes.

**Test.** `TestAGapAfterAMoveWaitsOnlyOnceForASlowExport`, which was expected to fail, now must pass.

## The simulation after these fixes

Of seeds 1 to 4,000, one fails: 1365, since the shorter rest changed its course. A commit is parked behind a deactivation whose end was not announced, and an operator drops its host's backlog several times. The account leaves before any check has ended, and returns. The commit would have to be read again from the dropped backlog, so it becomes a `#sync`. No excuse was added for it.
