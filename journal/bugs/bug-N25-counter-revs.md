# N25: counter revs, and three small wrong answers

**Found by** a model-run check of hosts.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new account's lost or refused first commit gave no `#sync`, where revs are a counter | The rev was read as a time in 1970, and so as long past | A rev before 2020 tells no age, and counts as new once the host has spoken for the account | `TestSuspect` |
| A CAR header with an unknown field, or a root that is no link, went out, and indigo could not read it | Only the version and the first root were checked | It is refused as `car`. Exports may still have one | `TestAnEventsHeaderMustBePlain` |
| A new host signed the head again at the same rev, and its `#sync` was dropped | An equal rev counted as a rewind | A `#sync` of the same rev and tree goes out | `TestAHeadThatIsSignedAgainGoesOut` |

**Still open.** A commit that a host sends just before an account returns to it can be refused at once, and becomes a `#sync`. Ingest's cache still names that host, so
nothing waits, and the sequencer's verdict is final. `TestACommitFromJustBeforeAnAccountReturnsGoesOut` shows it.
