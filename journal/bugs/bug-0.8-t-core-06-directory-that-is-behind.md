# t-core/06, 08: a directory that is behind brings former hosts back

**Found by** a model-run check of the core (`t-core`), at 04992419.

**How it showed.** A replica was restored from a backup, or `--plc-url` was changed to one that had not caught up. An account went back to its former host and key: 15 of that host's commits went out, and a `#sync` stood in for 28 valid ones.

**Cause.** Two ways round the wait for a directory that trails. Its stream's `FutureCursor` was taken to prove that it would never catch up ([known/05](bug-known-05-slow-date-header.md)), but a replica that is catching up says just that. And a saved cursor counted only if its URL was still in the list.

**Fix.** One rule: no directory is followed before it has an operation as late as the last that was read, from whichever. The question to the stream is deleted. A quiet directory that was restored for good looks the same, and a wait is the lesser harm.

**Test.** `TestAFormerHostIsNotRelayedWhileARestoredReplicaCatchesUp`. `TestFeedThatWentBackIsFoundByTime` and `TestAServerThatIsOnlyLateHasNotGoneBack` demanded that the fence open while the directory was behind. They now demand that it stay shut, and the same operations afterwards.

**Cost.** After a quiet directory is restored or replaced, the feed waits for its next operation.

**Its check** (`x-accounts`) found the same in a change feed that pages by time, which release 0.8 has too: after a restart of the relay, 45 of a former host's 45 commits went out. Nothing noticed that such a feed lacked its last operation. A round trip that ends before our place now fails for either kind of feed. The tests are `TestAFormerHostIsNotRelayedWhileARestoredReplicaWithNoSeqsCatchesUp` and `TestALookupAtARestoredReplicaWithNoSeqsBringsNoFormerHostBack`.
