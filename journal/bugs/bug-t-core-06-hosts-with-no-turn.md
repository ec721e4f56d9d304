# t-core/06: hosts that lacked a socket never got a turn

**Found by** a model-run check of the core.

**How it showed.** With sockets for 420 of 440 hosts that each posted every 20 s, 20 were never read. And among 480 quiet hosts that took turns, a new one was never dialled.

**Cause.** Only a host with no event for 30 s gave up its socket. A host that had never answered got one only while no other waited, and some always did.

**Fix.** If no turn has ended for 90 s while hosts wait, the least busy ones give way. After 30 s, a host that has never answered joins the line of the others. Such hosts fill at most half of that line and 32 places, so dead names cannot crowd it.

**Cost.** On a node with too few sockets, a host that writes can be disconnected for a turn. It resumes at its cursor.

**Tests.** `TestTheLeastBusyHostGivesWayIfNoneIsQuiet` and `TestANewcomerGetsATurnThoughKnownHostsAlwaysWait` fail without the fix.
