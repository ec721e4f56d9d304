# What the search after a move got wrong

**Found by** a model-run check of [the search's mends](bug-a-break-after-a-move.md), on real lone nodes, each with a control.

## The same record at both hosts let strays out

**How it showed.** While an account was away, an old session posted at its former host, deleted that, and put a record under a TID. The same put was made at the present host. After the return all three strays went out.

**Cause.** The search took any TID for one that only that commit can have minted. A client can choose it.

**Fix, in part.** No trace counts for a commit that is dated within an absence which the directory has dated. Before a break it is dropped with no search, and the `#sync` stands in. A commit that the head leads back to is not affected. The first version took the departure's own millisecond for a part of the absence, and lost the commits of `TestTheExportTellsValidCommitsFromStraysBeforeABreak`.

**Cost.** Valid commits with such a date are dropped too, if a break follows: a slow clock's, and those that a new host wrote just before the move. Only one absence is kept, so several can count as one with the stays between them, and one with an unknown start reaches back without end. The accounts' simulation has a new excuse for this, which about 1,100 of 484,000 commits get in seeds 1 to 1,000. It does not cover the unknown start, so seed 301 fails.

**Left.** With a fast clock, or a move that has no date, the strays still go out. Their frames and the export are then those of valid commits before a gap, so only deleting the search would end that. Without the search the simulation dropped 11,333 valid commits in 3,000 seeds.

**Test.** Two rows of `TestARecordThatWasWrittenAtBothHostsLetsNoStrayOut` fail without the fix, and two are expected to fail.

## Three quick moves, and then two pauses

Open. After three announced moves that are read at once, only the last activation counts, since by a fast clock the first may be of the first stay. The commits between two activations wait for a head, which an inactive account does not show. An activation, a commit, a pause and an activation are also what a first stay, a stray and a return put on that stream. They go out when the account is active again. `TestThreeMovesThatAreReadAtOnceCostNoCommitBeforeTwoPauses` is expected to fail.

## One later unlike drops a whole run

Open, and no fix was tried. A later op's `prev` would show that the record was there, but not at which host it was written, so this would widen what is left of the first.

## A slow export is fetched twice

Open. With an export that takes 30 s, the search, the rest after it and the resync take about 140 s.
