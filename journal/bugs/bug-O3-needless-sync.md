# O3: a faultless account got a `#sync`

**Found by** a model-run check of hosts.

| How it showed | Cause | Fix |
|---|---|---|
| Two changes of handle | A change of identity had the account checked, and its old head counted as missed | It only makes an `#identity` owed |
| `active: false` with no status, and back | That equals the relay's own word for an absent account | The state notes that the host said it |
| A left-out record was never asked for, and a resync waited a minute | Any 502 or above closed the host to all requests | Only retries wait, unless the host asks for a pause |
| A left-out record was asked for once | Only some failures were retried | All are, but a refusal or an answer without it |
| `since` and `prevData` were both missing | Each was filled in only from the other | `prevData` follows from the ops, unless they lead back to the empty tree |
| Another host sent one forged commit (H4) | Its unverified rev counted as a commit from before the chain began | From another host only the very rev that the chain builds on counts, within an hour of a new identity |

**What remains.** That rev is public, so a stranger can still cause one `#sync` in an account's first hour at the relay. Only the directory's history could tell such a host from a former one.

**Cost.** A host that is down gets one request for each newly marked account. All six cases hold.

**Tests.** `TestAChangeOfIdentityIsAnnouncedOnce`, `TestAPauseWithNoReasonNeedsNoSync`, `TestOnlyRetriesWaitForAHostThatFails`, `TestARecordIsAskedForAgain`,
`TestACommitWithNeitherSinceNorPrevDataStaysACommit`, `TestAChainThatBeginsBehindARefusedCommitGetsASync`.
