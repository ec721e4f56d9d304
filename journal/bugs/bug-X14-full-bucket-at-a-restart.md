# X14: a bucket that was over its quota at a restart never expired anything

**Found by** a model-run reading of the known issues. It was the stated cost of [G32](bug-G32-no-lease-no-deletion.md).

**Cause.** Each jump begins a history, which deletes only once it has written the lease. A full bucket takes no write, and gets room only by a deletion.

**The wrong question.** [Q36](bug-Q36-unwritable-lease.md), [Q45](bug-Q45-raised-retention-on-a-full-bucket.md) and G32 each asked whether the relay is alone, which a full bucket cannot show. Expiry needs less: that no history keeps events for longer. A rival with the same retention gives up the same events.

**Fix.** `CLUSTER/.lifetime` has the longest that any history keeps an event (`outside/archive/lifetime.go`). Any history raises it, and deletes it if the bucket refuses that. Only the holder of the lease lowers it.
A store that has failed to take the lease for 16 s, and knows of no contest, deletes an object if its own state has expired it *and* the newest event in it is older than that lifetime, by the proved time. It goes from the oldest on, until the lease fits. Erasures and all else still wait for the lease.

So each history acts on its own retention when it starts, and nobody waits for an answer or takes silence for one. The copy of Q36 has a lower retention, and is bound by the original's. The original of Q45 has a higher one, and withdraws the word, also if it has restarted since the bucket became full, or has stopped again.

| Option | Why not |
|---|---|
| The lifetime in the lease | A history that cannot write the lease deletes it, to stop its holder's erasures |
| An original objects to each newcomer by a deletion | It works once, and an honest restart must wait for the objection. Here only a longer retention uses the deletion up |
| Go by the state's trimmed seq alone | A copy's seqs jump past the original's, so that seq soon covers the original's newest objects |
| Go by the listing's upload time | It saves reading an object, but trusts the bucket's clock |

**What is left,** by reading.

- With no word there is no deletion, as before: if the retention is raised while the bucket is full, or if the bucket has been full since the upgrade. The first cannot be told from a copy with a longer retention beside an original with a longer one still, since neither can write.
- A lower retention frees a full bucket only at the pace of the former.
- A relay counts its retention in the time for which it has run. So an original that was long stopped beside an image of its disk may find objects missing that it still lists. Their events are past its retention.

**Cost.** One PUT for each change of the retention, and one more GET every 2 s for a store that does not hold the lease.

**Tests.** `TestABucketThatIsFullAtARestartGetsRoomBack` (regress/stores) was the open bug's. It now waits for the deletion, where it waited for the warning. `TestALowerRetentionFreesAFullBucketNoSoonerThanTheFormer`, and `outside/archive/lifetime_test.go`, which starts and stops histories at random on a bucket that fills.
