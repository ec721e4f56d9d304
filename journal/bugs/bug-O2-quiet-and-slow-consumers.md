# O2: no `ConsumerTooSlow`, pings or `progress`, and cursors lost though nothing was missed

**Found by** model-run checks of the feeds, the stores and the whole system, at afaf386.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A slow consumer that pings was reset before it got to its error | The socket was closed a minute after the error was queued | It stays for the 10 minutes that the manual gives. The error no longer says that nothing was read | `TestASlowConsumerThatPingsGetsItsError` (regress/edge) |
| On a busy relay a quiet stream was not pinged for 90 s | Pings were sent only in a lull of the whole feed | The socket pings after 20 s of silence ([W5](bug-W5-update-while-waiting.md)) | `TestASilentStreamIsPingedWhateverItsConsumerDoes` |
| A quiet shard alone on its edge got no `progress` | Its blocks had no event, and so no time | A block carries the time of its last seq | `TestAQuietShardAloneOnItsEdgeIsToldItsProgress` |
| A quiet shard of the whole feed lost its cursor (K77) | Only filters of DIDs were told their progress | Shards are too | the same |
| While the bucket failed, a time after the last archived event got nothing | The reader began one event early, to drop it | It starts after a segment whose ops are all older | `TestSeekAroundTheEndOfASegment` |
| A client was refused at the time of its last message, once just that event had expired | That cursor is inclusive | It is taken if the op is alone: see below | `TestTheTimeOfAnExpiredOpIsACursorUnlessItCouldSkipThatOp` (regress/edge) |

**The time of the last expired op** (case `85IdleForLongerThanTheWindow`). Stock clients resume at their last time, and the manual's at that plus one. Ops can be a microsecond apart, so one number can come from a consumer that has the op and from one that lacks it.

The first fix took that cursor on the second version, always. A model-run review saw that this skips an op in silence for a consumer that adds one, and the test above shows it. Now the leader decides, for both versions: when the last op that expires has none a microsecond before it, the lowest valid cursor is that op's own time. A segment notes this when it is cut (`EndsAlone`, from format 5), since expiry reads no store.

`test/dst/window` demanded that this very cursor is always refused, which the case forbids. It now demands that unless the op is alone, and also that the microsecond before is always refused.

**What stayed open at 83d8e9e.** After a commit of several ops, or a batch, the two consumers send the same request, and one must be refused or the other skipped. Only other times for ops could end that, and those of stored events must not change.

**From format 6 ops are 2 µs apart**, so "an op's time plus one" is never an op's time. The state records the first such seq (`Dating.SpacedFrom`), and blocks carry it, so older events keep their times and the old rule. `TestOnlyAConsumerThatHasTheLastExpiredOpGoesOn` (regress/edge) replaces the test that was expected to fail, and the one that demanded the refusal. Two other ways lost on paper. A gap before only a commit's last op would do for expiry, but not for a filter whose last wanted op is in the middle. A flag in each order record and segment would change two stored formats to say what one number says. The cost: at most 500,000 ops a second can be dated without passing the clock.

A consumer within a large message that expires is [K75](bug-K75-cut-within-a-large-message.md).

Jetstream's Go client ignores `Progress`, which the relay cannot change.

**Cost.** A consumer that never answers its close frame keeps its place for 10 minutes, where it was one. Shards of subscribeRepos get an `#info` that they did not get before.
