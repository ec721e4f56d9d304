# A leader exceeds `--memory` on full links (limits/01 of 0.8)

**Found by** a model-run check (finds-0.8/limits).

**How it showed.** With `--memory 512MiB`, a leader took 578 MiB after a zone's return, in one run of six. In another, 226 MB of its heap were Raft messages on their way to members.

**Cause.** Until a member answers a probe, Raft sends it again at each heartbeat, with up to 1 MB of entries. That is 25 MB/s for each member, on a link that was already too full to bring the answer. Up to 32 MB waited for each, and were read from the disk and encoded twice all at once.

**Fix.** A probe that is repeated has no entries (`core/behind.go`). A link reads and encodes 1 MB at a time, and at most 8 MB wait for it, mostly as entries that the log holds anyway.

One budget for all members was weighed. A member that is stuck could then take it all from those that commit.

**Elsewhere.** A store gave its turn back before it sent a bulk answer, so nothing bounded those that waited. They now take room first (`rpc.Reserve`): a 64th of `--memory` for each connection, and at most 32 MB. Live answers are still bounded only by what each edge has under way.

**Cost.** One more round trip after a probe of over 16 KB has been lost.

**Tests.** `TestAProbeWaitsOnAFullLinkOnlyOnce` (core), in which 100 heartbeats sent 100 MB and now send 1, and `TestRepliesThatWaitHoldUpOnlyTheirOwnConnection` (rpc). Three runs of the rig with the case's flags then had peaks of 426, 351 and 418 MiB, where six had 414 to 578. The first and the last still collapsed, since those links are too narrow for the feed.

## Elections after a return

In the run of this find, the term rose from 10 to 22 in 3.4 s. That run is lost, and no later one showed it, so this cause is inferred.

A demoted leader prefers an heir that is sound and in another zone, which a voter that has just returned is. After 80 ms it has the heir stand with the log that it has. One that is still catching up then deposes the leader and loses, and the leader may win and try again. A voter that lacks 64 committed entries is now no heir. `TestALeaderHandsOverToNoVoterThatIsStillCatchingUp` (core) shows it.
