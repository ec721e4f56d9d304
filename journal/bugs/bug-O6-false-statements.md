# O6: the dashboard and `explain` said false things

**Found by** a model-run check in a browser, at afaf386. The tests are in test/interop/dashboard_claims_test.go unless a package is named.

| It said | Cause | Fix | Test |
|---|---|---|---|
| "In step", of an account whose commits came from another host, or had a wrong key | A host's report named one doubted account, and only the directory's host was asked | `explain` asks every ingest node which commits it holds back now | `...ExplainsCommitsFromAnotherHost`, `...ExplainsEveryAccountWithAWrongKey` |
| "In step", of an account whose last commit the stream had left out (K124) | Only the host knows | `explain` asks the host for its head before it says so | `TestAnAccountThatIsOnlyLateIsSaidToBe` (api/explain) |
| That a restored account waited for a commit with the right key | Any refusal was taken for one of a signature | It says that the account wrote while it was down | the same |
| "Live", of a consumer that is refused again and again | Only its lag was looked at | It is `refused`, first, not counted, and gone once banned. The second version's refusals are listed too | `...ShowsARefusedConsumerUntilItIsBanned` |
| "Banned", of `::ffff:127.0.0.11/128` | The range was not unmapped | It is | the same |
| "Unbanned" under a wider ban, "Restored" of a host's own takedown | The answer had no room for it | The answer has a `caveat`, and the buttons go by who took the account down | `...SaysWhatALiftedBanLeaves`, `...TellsAHostsTakedownFromAnOperators` |
| "Redacted", of a DID never seen; "in 5 minutes" under a new leader | | The warning on spelling; the true span. A dead node's row shows no consumers | `...DoubtsARedactedStrangerAndNamesItsFiguresSpan` |
| "Unknown" retention that fits, while a host waits for room (K29) | No rate can be measured then | It then goes by the age of what is stored | `...KnowsTheRetentionThatFitsWhileAHostWaitsForRoom` |
| A p99 of 27 s after one host was limited | Its own wait was counted | Events that waited for their host's own limit are left out | `TestAWaitForAHostsOwnLimitIsNotTheRelays` (ingest/flow) |
| No new accounts at a host whose accounts a sweep had found | Only a change of home was counted | A listed account's first commit is too | `TestAnAccountThatASweepFoundIsNewAtItsFirstCommit` (sequencer/state) |
| "Not serving", for a changed password | Any failure was | "Password refused" | `...SaysThatItsPasswordIsRefused` |

A new host that showed a removed one's fault was mended with the reuse of hosts' rows. Handles are in [K29](bug-K29-unchecked-handle.md).

`explain` calls a host not coming through when its last five events were refused, even if all were of one account. A change to that was written and undone: the changelog promises that a host is not called well while all its events are refused.

**Cost.** `explain` of an account that is coming through makes one request to its host, and waits up to 2 s for it.
