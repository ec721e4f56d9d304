# W7: an old host was relayed after a move

**Found by** model-run checks of other software's bug reports and of leads.

## A feed that went back

A polled directory lost its last operations and gave their seqs out again. The move lay below our cursor, and an empty page looked like "nothing new". Only the stream's `FutureCursor` was heeded, and that is not sent once the directory has passed our seq again.

Each poll now starts with the last operation that a poll has shown, and must show that one and all that the stream has brought since, unchanged. The cursor keeps that place, and a new leader reads on from it. If it does not, the round trip does not count. If another operation stands there, or none for 5 s, the place is found by time.
Nothing is emitted until the feed has an operation as new as our newest, since a replica that merely trails looks the same, and reading its last hour would move accounts back.

The first version checked only the newest place. Its own test failed: a new stream brought the directory's newer operations before the first poll ended, which moved the place beyond the break. The second checked where each stream took over, and missed a directory that went back under an open stream (N64). Hence the whole trail.

The feed never shows that a change was lost, so a model-run check still had the host of a lost move relayed. The leader now looks up each account that the feed had changed in the last hour or two and has not stated again (`sequencer/wentback.go`, `TestLookupsCorrectAChangeThatTheDirectoryHasLost`).
It then walks the accounts for those that were resolved since the last operation that the feed has kept (`TestAnOldChangeThatTheDirectoryHasLostIsCorrected`), and looks them up one at a time. That costs as many lookups after a replica has merely trailed for over 5 s.
From format 5 on, a new leader begins that walk again (`TestANewLeaderCorrectsAChangeThatTheDirectoryHasLost`). For a feed without seqs, see [K18](bug-K18-stale-cache.md).

## An operation that showed late

A feed without seqs is read by `createdAt`, and each poll went back 1 s. It now goes back by count: over the last 8 operations at each poll, and the last 500 every 2 s.
A fixed minute was the other option, and would be 60,000 entries a poll at a busy directory and too little at a quiet one. The cursor keeps how far back that is, so a new leader looks too. What it reads again is news only where it differs from the stored identity, so an election repeats only the `#identity` of the last second's operations. Those stay news, since a late change of handle would otherwise go untold.

## What the first fixes broke (N61, N62, N63, N73, N74)

A model-run check of the fix found four faults in it.

- The reference directory keeps microseconds and prints milliseconds, so `after=T` gives the operation at T again. The look back had just forgotten that one, took it for news, and sent an account back to its old host and key. Nothing at or below the floor counts now. The same test showed that a place found by time had its last second read after the later operations.
- While polls failed, a fresh operation on a new stream opened the fence before the place was confirmed, and a poll that missed our place was such a failure. A stream that is dialled then starts one seq earlier, and confirms the place itself. A new leader dials before its first poll has failed, so at first it never had such a stream, and stood still for as long as `/export` refused (N73). It now dials again.
- Five polls took 0.6 s, so a replica that trailed by 2 s had the last hour read again, with an `#identity` for each change. Operations from before our newest are now news only where they differ.
- A new operation on a reused seq passed for a repeat, and so neither outranked a cached lookup nor gave an `#identity` (N74). Every operation now outranks lookups, and none that is later than the last confirmed one is a repeat.
- With pages of ten, the look back took 56 requests, and events waited for them. It takes two pages at most.

## A stream that stalls (K17)

This was [fixed later](../fence-without-pongs.md), and the walks above were [replaced](../doubting-the-directory.md).

A pong says nothing of operations, so only a poll is exact. With `--plc-unlimited` every event now waits for one, at most 20 ms apart, and no stream is used.
The public directory allows 500 requests in five minutes, so there the same rule is a poll every 700 ms. That was tried as the default, on four cores shared with the simulator, on a loaded machine:

| | Pongs | Polls alone |
|---|---|---|
| `faults/failover`, 500 commits/s: p50 | 23, 21 ms | 413, 419 ms |
| Its worst p99 of 10 s | 1.43, 1.34 s | 1.36, 1.37 s |
| `large-host`, 6,000 commits/s and no fault: p50 | 26, 17 ms | 621, 570, 659 ms |
| Its worst p99 of 10 s | 218, 170 ms | 2.56, 1.95, 2.82 s |

It was not kept. With no fault at all it broke P4 in two runs of three, for the first 10 to 15 s of the load, and settled at a p99 of 0.8 s. The likely cause is ingest's window, which can only double once in each trip through the fence.
It also leaves no request for the import, and one 429 would stop the feed.

Left to try: size that window for the fence from the start, and let a streamed operation vouch for the events that arrived before its `createdAt`. That is exact if the directory's clock is known, and would spare a busy directory most polls.

**Tests.** `directory/source_test.go`; each fails without its fix. `TestStalledStreamHidesNothing` has the open half as an expected failure.

The cases `118PolledDirectoryGoesBack` and `late-operation` hold. `Caveat15` (K17) still shows. For `Caveat8`, see [K119](bug-K119-stray-commit.md).
