# N51: "from now" went by the host's clock

**Found by** a model-run check of the fix for [L11](bug-L11-imported-host.md), which caused it.

**How it showed.** After `drop-backlog`, a host with a slow clock had its live commits passed over, and one with a fast clock, or none, had its whole flood relayed.

**Cause.** A later connection compared each event's time with the relay's moment, for as long as it lasted. Repair made such a connection itself within seconds.

**Fix.** The first attempt had rejected reading a host's old events as too costly. It is the only way that needs no clock, so it is back, with limits (`ingest/survey.go`).
While the first connection stays silent, a second reads from cursor 0. Whatever that brings and the first does not came before, so its last event is the cursor.
Repair does not replace the first connection meanwhile. The moment is left for a restart before the survey ends. [N02](bug-N02-survey-and-silence.md) and [N07](bug-N07-slow-clock-again.md) have the faults of this first form.

**Cost.** Each quiet host that is imported has its window read once, and each dropped flood too: 256 hosts at a time, 16 MiB/s for a node, and 1 GiB for a host at most. Nothing of it is verified or stored.

**What remains.** With no survey (a restart in those seconds, one subscription at a time, or over 1 GiB) the clock still decides for the replay.

**Tests.** `TestADroppedBacklogGoesByNoClock`, `TestTracker`.
