# Q25: a live commit was thrown away after a dropped backlog

**Found by** a model-run check of hosts. The fix for [N07](bug-N07-slow-clock-again.md) caused it.

**How it showed.** After `drop-backlog` and a restart, a host that has no replay, or reads cursor 0 as none, sent a valid commit. It became a `#sync`.

**Cause.** The first live event after a break was discarded with its connection, in trust that a replay would bring it again, behind whatever the break had hidden. A survey that got that event first cut the connection too.

**Fix.** Unless the host has already given old events, the reader keeps the event and its connection, and asks for cursor 0 on another. Only if that brings the event or an earlier one does it go by the replay. A later event, or 90 s of silence since the survey began, shows that there is none. A survey that has seen no old event leaves the live connection 2 s to read what it has found.

**Rejected.** Passing the event on and then replaying: it would overtake the commits from the break, so that a new account's chain began behind them, and the rest of its burst would still be lost with the connection.

**Cost.** One more dial. At a quiet host that replays nothing, that one event waits 15 to 90 s.

**Test.** `TestAHostThatReplaysNothingLosesNoLiveCommitAfterADrop` (regress/repair), seen to fail without the fix.
