# `backfill --follow` went on over a gap (backfill/04)

**Found by** a model-run check of backfills.

**How it showed.** Under `--expired-cursor=continue`, a download that outlasted the window left a copy with 23 records missing and 23 deleted ones, and exit 0.

**Cause.** The command printed the `OutdatedCursor` notice like any other, and later messages moved its cursor past the gap.

**Fix.** On that notice it closes the stream, and takes a snapshot from its cursor before it follows again.

**Elsewhere.** `tail` keeps no copy, and prints the notice. A model-run check found that the *error* of the same name, at lost events, had the command reconnect for ever (t-record/02). It now takes the same way, and that case holds.

**Test.** `TestBackfillFillsAGapOfTheLiveFeedFromTheKeptRecords` in `internal/operator` failed on 1879d136. The find's case holds.

**Cost.** After a restore that no event has followed yet, the command repeats the notice each second.
