# V1: under load the lead passed back and forth, with no reason in the log

**Found by** the bad day at fc2aa6c ([the runs](../last-round-runs.md)).

**How it showed.** The lead moved five times in 70 s between two of five voters, mostly 12 s apart, and once more at 5 s. Each move cost about half a second.

**Cause.** These were elections, and no hand-overs. Each time the old leader learnt of the new term after all or most of the others, by 20 to 80 ms, and its term ended only then. Every rule that hands over either logged, or needs a demotion or a surplus voter, and there was neither.
A follower stands after 240 ms of silence, as at afaf386. Turns go by id and skip the last leader, so the same two alternate. What held up the leaders, on three cores each, is not in the logs. The period would fit the garbage collector, which is a guess.

**Fix.** Once a leader has been silent for 120 ms, or has been replaced, the voters wait 500 ms for the next minute. Each further silence begins that minute again. It stays under the 600 ms after which a node is down, which run beside the election.

Every hand-over now logs its cause, in the one place where it begins. So do a voter that stands, a leader that most voters do not answer, and a leader whose process was held up for 200 ms.

With five idle processes whose leader was paused ten times for 350 ms, the lead moved ten times before the fix and once with it (one run each).

**Options left.** Waiting 500 ms always would slow every failover. Counting only silences after which the leader proves alive needs a new message, since a deposed leader speaks only to its successor.

**Cost.** A leader that dies within a minute of such a silence is replaced 260 ms later. Load that holds a leader up for over 500 ms still moves the lead.

**Tests.** `TestALeaderThatLoadHoldsUpIsNotReplacedAgainAndAgain` and `TestEachChangeOfLeaderLogsItsCause` (core).
