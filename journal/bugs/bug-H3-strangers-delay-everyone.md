# H3: a stranger delayed every consumer by seconds

**Found by** model-run checks of the feeds and of the whole system, at afaf386.

## Parked commits (K46): open

Since version 9 releases are [paced](bug-0.8-size-01-one-hosts-gap.md#releases-pass-the-load-window), and only one that another event flushes is still a lump.

**How it shows.** A host parks 300 commits of 900 kB behind a gap, and then fills it. Another host's p99 at 61 consumers is 3.5 s.

**Cause.** Only a resync releases parked commits in steps. A filled gap, a reactivation or a lookup lets all of them out in one command.

**The case `K46` does not hold: a real attempt failed, and was undone.** A command could release 176 kB. An account with more went into a list in the state, which the leader worked through at the consumers' pace, and claims told their sizes. The case then held, at 0.34 s. But a release that takes time can be overtaken, and model-run checks turned that into lost commits three times:

| Find | What overtook the commits | What was tried |
|---|---|---|
| [N59](bug-N59-paced-release-overtaken.md) | The account's own `#account` or `#sync` | It waited at its host, under a new assignment |
| [N71](bug-N71-release-list-stops-a-host.md) | The host's replay window, while it so waited; a new key | Undone |
| [N72](bug-N72-restart-during-a-release.md) | The host's `#sync`, after a restart | Undone |

The slow list and the restart could be mended. A new key or a move cannot wait, and may not be overtaken by commits under the old one either, so any pause between a commit's chaining and its seq can cost it. To release everything before such events gives the stranger his lump back for one `#identity`. The old bug only delays, so it is the lesser.

**Other designs,** weighed by argument and not built:

| Design | Why not |
|---|---|
| Pace at the edge | The feed has one order. Once the lump has its seqs, every later event waits behind all of its bytes |
| Let the event that closes the chain wait, and charge its host for what is behind it | That spreads out many accounts' lumps, and leaves each whole. The case has one account |
| Stop reading a host that has parked much | The commit that fills the gap lies behind the stop, and a resync waits for the host's stream to be read |
| A limit on parked bytes, beyond which the oldest goes out as a `#sync` | It trades the delay for the late commit, which is then lost |
| Leave a large release to the resync's steps | The case would hold, but one `#account` brings the lump back ([N75](bug-N75-resyncs-release-overtaken.md)) |
| Judge the commits at once, and queue only their seqs, with every later event of the account behind them | Nothing overtakes. But an old host's commits then get seqs after a move, against P3, and a queued commit whose bytes are lost breaks a chain with no `#sync` |

**What may work** takes three parts together. A release of over some megabytes goes in steps. The account's `#sync` and `#account` wait in ingest until it is done, as events wait for the directory, with the host's cursor held back. The closing event is charged as above, for the smaller lumps. A move or a new key during such a release would still cost the rest, as it costs any commit in flight.

**Test.** `TestOthersGoOnWhenAStatusFollowsParkedCommits` (regress/edge) is expected to fail.

## Records that swell

One account's records of empty byte strings delayed a post by 4 s. The bound on JSON is in [H1](bug-H1-memory-of-strangers.md).

## A late hello

**How it showed.** An idle edge's only consumer sent its hello after its position had expired. The next consumer got nothing for 16 s.

**Cause.** The idle feed started at the head from before the hello, and never moved from an expired position.

**Fix.** It starts at the newest head that the node has heard of, and moves there if its position expires.

**Tests.** `TestALateHelloDoesNotStartTheFeedInThePast` and `TestAFeedWhosePositionHasExpiredGoesOnFromTheHead` (role/edge). Both fail without the fix.
