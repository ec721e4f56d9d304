# S9: sound hosts and sites were never read, or never repaired

**Found by** model-run checks of real hosts' habits, and of hosts. N23 and N27 are of the same kind.

| How it showed | Cause | Fix |
|---|---|---|
| A proxy answered `Connection: Upgrade, Keep-Alive` | The WebSocket library compares the whole value | `net/http` reads the answer, and the tokens are checked |
| No `getLatestCommit` and no rev in the status, or a 400 for `getRepoStatus` | The check ended at the first call that gave no head | The other call, the first page of the list, or the parked commits give it |
| One site's `Retry-After` silenced its whole domain | The domain had one pause | Only its slots are shared |
| `OutdatedCursor` came as an error, or in mid-stream | Only the `#info` at a connection's start counted | Each now moves the cursor or begins a sweep |
| A second unreadable frame began no sweep | The epoch rose once until a readable event | It rises for each, once a second at most |
| Accounts behind 1,000 unregistered DIDs were never listed | Each pass gave up at the same place | The next begins behind it |
| Small resyncs waited behind another host's large ones | Jobs held their host's slots while they waited for a large one | They may hold two of four |

**Cost.** None known. All five cases hold.

**Tests.** `TestAProxyMayAddToTheConnectionHeader`, `TestAGapIsMendedWhateverCallsTheHostLacks`, `TestSlowWebHostHoldsUpNobodyElse`, `TestTracker`,
`TestAccountsBehindManyStrangersInAListAreLearnt`, `TestLargeExportsThatWaitLeaveRoomForSmallOnes`.
