# Where a `#sync` lands, and hosts that are not the reference

## Problem

One skipped commit cost 21 of the 100 valid ones behind it. The resync announced the head of the export, and every held commit
below that was dropped. Most consumers never fetch a repository, so to them those posts were lost. The checker excused any commit
below a `#sync`, so no run showed it.

## Where the `#sync` lands

| Option | Verdict |
|---|---|
| Keep the commit block in each claim, so that the sequencer writes the `#sync` | About 200 bytes more for each commit in the log, for a rare case |
| An order record that renders a stored commit as a `#sync` | Every reader of the log would have to open a CAR |
| The repairer reads the held commit from the stores, and concludes with its head | Chosen. It needs one new query, and the finding and its compare-and-set are as they were |

The design asks for the earliest commit that chains to the verified head. With two gaps that drops the whole run between them, so each
run gets its own `#sync`. Those commits passed every check, and would have gone out but for the gap.
The loop that topped an export up until its head was recent is gone: it only served to land near the newest held commit.

An account could hold 1,024 commits, which a busy one fills during a 2 GB fetch. It now holds 16,384, and at 1,024 the fetch is
given up for the signed head. That was first 8,192, since releasing so many takes the state machine only 56 ms (`BenchmarkReleaseParked`, 508f4af, 4 cores of a shared VM).
But the edge reads a whole batch for each released commit, and live events wait behind that: releasing about 3,500 in `real-hosts` gave a p99 of 408 ms
for 5 s at 1,000 commits/s, and batches grow with the rate.

Reading single events from the stores would not have been enough: 3,500 commits are also 19 MB on every consumer's link. So a finding now releases 32, and the leader gives it again every 20 ms until none is left.
The account's new commits queue behind them. In `real-hosts` the worst 10 s of the other accounts then had a p99 of 24 ms, and the limit is back at 8,192. It stays, because at 16,384 the oldest would be dropped.
A release that a late commit or a reactivation sets off is still made at once.

## `since: null`

Ingest could guess `since` from the last commit that it saw, with no change of format. The guess is wrong for commits out of order,
and needs a memory for each account. The sequencer knows the true value, so it puts that in the order record, and the edge fills it in.
Such a commit is held under its rev less one, which sorts it among the others.

## No `prev`

Without `prev` the ops cannot be undone, so the commit proves only its head. That is all that a host's own `#sync` proves, and those
pass without a fetch. So the verifier turns the commit into a `#sync`. The first idea, a refusal and then a cheaper resync, would have cost seconds for each update.

## A host's time

Time ordered `#identity` and `#account`, so a clock that stepped back lost events. Dropping the rule outright would replay an account's
old statuses, `deleted` among them, when a host renumbers its stream. Time now only identifies an event, by equality with the last 17.
A status from a reset stream that is older than the last one is settled by asking the host.
