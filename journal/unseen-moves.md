# Moves of accounts that were never read

Three cases were left by [told and seen](told-and-seen.md). Each test below failed before its mend.

| Cause | Rule | Test |
|---|---|---|
| AC3. With no audit log, a former host's refused commit looks like a stranger's, so a silent new host was not asked | The leader asks the named host for its head. Only a recent one has the account counted and checked there | `TestAnAccountThatMovedToASilentHostIsFoundWithNoAuditLog`, `TestAnUnprovenCommitCountsUnderNoHostUntilThatHasTheAccount` |
| A host was a former one only if the account had been read there. Hosts in the middle of a page were forgotten, and so were all moves of an account with no home | A row keeps a hash of each name that the directory has left, up to 16, and a page carries its own. Ids would not do: an unread host has none | `TestAHostIsAFormerOneThoughTheAccountWasNeverReadThere`: eight rows of nine failed, and the ninth is no return |
| The mend of AC4 left out an account that went down with a host and is restored by name | A restore by name always seeks an unknown host | `TestAnAccountThatWentDownWithAHostIsCheckedWhenItIsRestoredByName` |
| AC7. An account whose host was turned away had no home, so nothing found it when that host was added | It is filed under the host's name, and goes home then, 1,024 at a time | `TestAnAccountIsCheckedAtAHostThatIsAdmittedAfterItWasTurnedAway` |

A stranger gains one small call a second, and all strangers ten. A sender has 1,024 leads at most, and senders take turns.

**Weighed, and not built.**

- Asking for the audit log until it comes never helps a `did:web`.
- Believing a few unproven refusals for each named host would outlast a leader. But a stranger could keep those places full, and they count against the host's limit.
- Believing an old head would let a stranger have every dormant account of a large host checked. A sweep only lists those.

**The oracle** excused a stray whenever the account's last relayed commit was not from the host that it left. That was narrowed to an account with no row when it left, and went with AC5.

## What is left

- **AC5** was left here, and [is mended](first-lookups.md).
- **AC6.** Leads are in the leader's memory, for about 85 minutes, which the open test stages. A lone node that restarts refuses the commit again. By reading, a change of leader that the reader outlives loses the lead. Ingest has the refused commits set aside, and could name them to each new leader. Leads beyond the bounds, and hosts with no `getLatestCommit`, also wait for a sweep.
- An account is not filed if the fifth release evicted it, or if its host never became a candidate. It then waits for its next event or a sweep. By reading.
