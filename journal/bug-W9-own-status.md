# W9: the relay invented a status, or repeated an old `#identity`

**Found by** a model-run check of hosts.

| How it showed | Cause | Fix |
|---|---|---|
| A host's `getRepoStatus` trailed its `#account` by half a second, and consumers got a false `deactivated` | One answer was kept through the wait for the stream, and then announced | The host is asked again just before, and at least 10 s after the first time |
| After a reset, 18 `#identity` events came again, the last with an old handle | 16 times are remembered, and each repeat pushed out the next one needed | After a reset, one that is older than all 16 is a replay |
| `desynchronized` stayed after the host was back on the right disk | A sweep compared only heads, and only a check clears that status | A sweep has a rewound account checked |

Treating every older `#identity` after a reset as a replay was rejected: a host whose clock was set back would lose its next ones.

**Cost.** A lost status is announced no sooner than 10 s after the host was first asked.

**Tests.** `TestAStatusThatTrailsIsNotAnnounced`, `TestNoIdentityIsRepeatedAfterAReset`, `TestSuspect`. All four cases hold.
