# M25: three repairs waited too long

**Found by** a model-run check of repair.

**How it showed.** After a host's outage, each wait was longer by that outage. Parked commits waited an hour behind a cached export. A `did:web` that had moved was not found after a restart.

**Cause.** A replay's first event counted as live, so its age became the host's lag. An export that was older than the named head did not count as a failed download. A sweep ignored every account that is stored as another host's.

**Fix.** Each connection begins as a possible backlog. Such an export counts towards the two minutes after which a signed head is enough. A sweep looks up a `did:web` that is listed at a higher rev than ours.

**What remains.** A host that pauses for 2 s within a replay still has that event's age taken for its lag, until its next commit. It looks just like a late host.

**Tests.** `TestAnOutageIsNotTheHostsLateness`, `TestAStaleExportIsGivenUpLikeAFailedOne`, `TestSuspect`.
