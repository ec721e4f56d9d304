# O2: no `ConsumerTooSlow`, pings or `progress`, and cursors lost though nothing was missed

**Found by** model-run checks of the feeds, the stores and the whole system, at afaf386.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A slow consumer that pings was reset before it got to its error | The socket was closed a minute after the error was queued | It stays for the 10 minutes that the manual gives. The error no longer says that nothing was read | `TestASlowConsumerThatPingsGetsItsError` (regress/edge) |
| On a busy relay a quiet stream was not pinged for 90 s | Pings were sent only in a lull of the whole feed | The socket pings after 20 s of silence ([W5](bug-W5-update-while-waiting.md)) | `TestASilentStreamIsPingedWhateverItsConsumerDoes` |
| A quiet shard alone on its edge got no `progress` | Its blocks had no event, and so no time | A block carries the time of its last seq | `TestAQuietShardAloneOnItsEdgeIsToldItsProgress` |
| A quiet shard of the whole feed lost its cursor (K77) | Only filters of DIDs were told their progress | Shards are too | the same |
| While the bucket failed, a time after the last archived event got nothing | The reader began one event early, to drop it | It starts after a segment whose ops are all older | `TestSeekAroundTheEndOfASegment` |
| A client of the second version was refused at its last `seq`, once just that event had expired | That cursor is inclusive | It is taken, since those clients resume at a message that they have | `TestTheSecondVersionResumesAtItsLastMessageOnceThatHasExpired` |

**The case `85IdleForLongerThanTheWindow` does not hold**, and stays open. It resumes the first version at the last event's own time, after that event has expired. The ops of a commit are a microsecond apart, so the same cursor comes from a consumer that resumes at its last time plus one, and lacks that op. To take it would skip an event silently. A notice in place of the error would weaken P5. To tell the two apart the state would have to keep whether another op lay just before, and would still refuse when one did; that was not built.

**K75** has no fix: an error cannot be put into a connection that takes no bytes, or into the middle of a frame. Such a consumer finds its connection cut, and its next one gets every event after its cursor, or `OutdatedCursor`. Jetstream's Go client ignores `Progress`, which the relay cannot change.

**Cost.** A consumer that never answers its close frame keeps its place for 10 minutes, where it was one. Shards of subscribeRepos get an `#info` that they did not get before.
