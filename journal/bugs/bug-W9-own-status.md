# W9: the relay invented a status, or repeated an old `#identity`

**Found by** a model-run check of hosts.

| How it showed | Cause | Fix |
|---|---|---|
| A host's `getRepoStatus` trailed its `#account` by half a second, and consumers got a false `deactivated` | One answer was kept through the wait for the stream, and then announced | The host is asked again just before, and at least 10 s after the first time |
| After a reset, 18 `#identity` events came again, the last with an old handle | 16 times are remembered, and each repeat pushed out the next one needed | After a reset, one that is older than all 16 is a replay |
| `desynchronized` stayed after the host was back on the right disk | A sweep compared only heads, and only a check clears that status | A sweep has a rewound account checked |

Treating every older `#identity` after a reset as a replay was rejected: a host whose clock was set back would lose its next ones.

## `hosts restore`

A host's takedown drops its backlog, so the stored status of its accounts is old at the restore. They were announced as active at once, and one that had been deleted meanwhile was corrected 10 to 30 s later.
Now such an account stays `takendown` on the feed until its check ends, or its host sends a commit or a status. An inactive status goes out at once.

Waiting without end was rejected, since a restore must also work for a host that is gone, and an unreachable host changes no status. So the last known one goes out after two minutes, plus 50 ms for each account ahead.
`getRepoStatus` gives the last known status from the restore on.

**Cost.** A restored account is announced after one call to its host, or with its resync. A lost status is announced no sooner than 10 s after the host was first asked.

**Tests.** `TestAStatusThatTrailsIsNotAnnounced`, `TestNoIdentityIsRepeatedAfterAReset`, `TestSuspect`, `TestARestoreCallsNoAccountActiveBeforeItsHostIsAsked`, `TestARestoredHostsInactiveAccountIsNeverActive`. All four cases hold.
