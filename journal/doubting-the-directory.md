# Doubting the directory (G23, H4, X15)

## A lost operation

After the feed went back, a leader walked all accounts and looked some up, up to 13 times. The walk ended before caches had expired, its repeats lived in memory, and "not found" changed nothing.

The state now keeps the span: from the last operation that the directory has kept until an hour after the loss was seen. An identity that was resolved within it serves no event without a lookup, unless the feed has stated it again. A lookup after the span renews it. "Not found" renews nothing, so that account's events are [set aside](set-aside.md). It replaced 160 lines, a loop and two timers by 95 lines and none.

- **A list of spans, not one.** With one, a second loss a month later would doubt every account resolved in between.
- **Batches at the fence** were judged before anyone knew. Each batch names the watermark that ingest had heard of, and the leader disputes the doubted claims of one that is out of date. A time limit in its place would have disputed sound events after every election in that hour.
- **Two changes of leader.** By reading, a streamed operation could be emitted while the last one was still owed, which moved the cursor beyond the loss just before the lead moved. Nothing is emitted in that state now. The test of it failed at 83d8e9e for 13 of 15 lengths of a term.

**Cost.** For an hour, a lookup for each event of every account that was resolved in the hour before. At a relay that is itself that new, these are all of them. An account whose hosts stay silent is not corrected until one speaks.

## A stranger's rev

A refusal's rev can show that a chain began too late. The leader now reads the audit log when ingest disputes an account, and takes the rev out of a refusal from a host that is not in it. With no log in time it is believed, since a needless `#sync` is better than a gap that nobody is told of.
Asking at the refusal itself would have held up the session's batches.

The test on whole nodes found a second way in. Ingest refused a commit below the relayed head at once, whoever sent it, so that no dispute came first. Only the host that was relayed gets that shortcut now.

Without a log, a stranger that sends a true commit and a former host that sends it late give the same frames.

## Details that left the manual

- While `/export` refuses, events go on with each operation on the stream.
- Without a change feed, the relay looks up every event's account, and does not notice a new handle.
- If the feed lacks an operation that it has shown, as after a restore of the directory or at a stand-in that never got it, the relay reads the last hour again, and waits until the feed has an operation as new as that one. For the next hour, each event of an account that it has resolved since then needs a lookup, and later one more. If the directory no longer knows the account, its events are set aside.
- In a feed without seqs, an operation can appear behind later ones. The next poll finds it behind up to 8 of them or 1 s, and one within a few seconds finds it behind up to 500, or two pages.
- For an hour, the feed's word on an account outranks a lookup, which a cache may answer. After that, a lookup replaces a stored identity only if the account's audit log leads from that to the answer, or there is no such log. A new relay reads the last hour of the feed, by the directory's clock if its own is ahead.
- A second `--plc-url` stands in for the first. Each sequencer keeps to the public directory's rate limit, and obeys `Retry-After`.

## A stale cache

A lookup that differs from a followed identity is news, a missed operation or a stale cache. If the audit log has the stored identity, its last entry decides. If it lacks it, the log is as stale, and there is no answer.

Holding every such answer was rejected: a first lookup that was stale could then never be corrected. Left are a directory with no audit log, and a move there and back behind two caches that stopped in between. That log is just what a missed move would give.

**Tests.** `sequencer/wentback_test.go`, `ledger/doubts_test.go`, `TestALostOperationIsMissedHoweverOftenTheLeadMoves` and `test/regress/directory`.

**A model-run review** found one bug here: a disputed commit skipped the rule of redactions. [Its record](told-and-seen.md#a-model-run-review) has the verdict on the replaced tests.
