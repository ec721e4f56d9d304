# A voter that applies slowly is no use to a quorum

Found by a model-run check: [`target-restart` on nine machines](../three-failures.md#the-target), with 8558069a. **It is open,** as **slow voter**.

## How it showed

The host of one of five voters withheld 60% of its CPU time. That voter fell behind in the drain, and took 4 MB/s of a log that grew by 5.3. A zone with two other voters was then cut off.
A sound voter won the election in 0.3 s, and could commit nothing until the zone was back 40 s later. Nothing was lost. Until the cut, the slow voter was not demoted.

## The cause

A follower refuses entries while it has `Retention.Memory` of them unapplied (`copesWith` in `consensus/core`). So its log grows no faster than its state, and a leader that needs it must wait until it has applied nearly all that it lacks.
That this held it is inferred: in the cut it took 1 MB/s on idle links, with its cores as busy as ever. The refusal itself is staged in `TestAVoterThatAppliesSlowlyGoesOnAppending`.

The first guess was the pace of catching up, which was new. That pace has been removed, and the refusal is in 0.8 too.

## What would mend it

Neither was tried.

| Option | What it needs |
|---|---|
| The voter appends to its disk regardless | Unapplied entries must be read back from the log, also after a start and around a snapshot |
| The leader replaces a voter that stays far behind | A snapshot of 8 GB for the new one, under the load that caused it |
