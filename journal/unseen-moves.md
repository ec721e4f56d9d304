# Moves of accounts that were never read

Three cases were left by [told and seen](told-and-seen.md). Each test below failed before its mend.

| Cause | Rule | Test |
|---|---|---|
| AC3. With no audit log, a former host's refused commit looks like a stranger's, so a silent new host was not asked | The leader asks the named host for its head. Only a recent one has the account counted and checked there | `TestAnAccountThatMovedToASilentHostIsFoundWithNoAuditLog`, `TestAnUnprovenCommitCountsUnderNoHostUntilThatHasTheAccount` |
| A host was a former one only if the account had been read there. Hosts in the middle of a page were forgotten, and so were all moves of an account with no home | A row keeps a hash of each name that the directory has left, up to 16, and a page carries its own. Ids would not do: an unread host has none | `TestAHostIsAFormerOneThoughTheAccountWasNeverReadThere`: eight rows of nine failed, and the ninth is no return |
| The mend of AC4 left out an account that went down with a host and is restored by name | A restore by name always seeks an unknown host | `TestAnAccountThatWentDownWithAHostIsCheckedWhenItIsRestoredByName` |
| AC7. An account whose host was turned away had no home, so nothing found it when that host was added | It is filed under the host's name, and goes home then, 1,024 at a time | `TestAnAccountIsCheckedAtAHostThatIsAdmittedAfterItWasTurnedAway` |

A stranger gains one small call a second, and all strangers ten. Senders take turns.

**Weighed, and not built.**

- Asking for the audit log until it comes never helps a `did:web`.
- Believing a few unproven refusals for each named host would outlast a leader. But a stranger could keep those places full, and they count against the host's limit.
- Believing an old head would let a stranger have every dormant account of a large host checked. A sweep only lists those.

**The oracle** excused a stray whenever the account's last relayed commit was not from the host that it left. That was narrowed to an account with no row when it left, and went with AC5.

## Leads are compared, not kept (AC6)

Leads were taken from each batch's refusals, and lived in the leader's memory for 85 minutes. `TestAnUnprovenCommitOutlastsItsLeader` and `TestAnUnprovenCommitOutlastsALongSilenceOfTheNamedHost` lost one in each way, on whole nodes, the first in three seeds of four.

The first plan was for ingest to name its refused commits to each new leader. It need not: what a host has [set aside](set-aside.md) is in the state already, for its next reader. So a lead is now such a row, refused for its host, whose account has no head and no check.
Once a second the leader reads the rows of the hosts for which they have changed. It keeps only the pace, and which leads it has ended, so a new leader asks once more about each.

That removed three bounds, since ingest bounds the rows, and a read of the account for each refusal on the path of a batch. A host that does not answer is asked every ten minutes, for the 72 hours that the row lasts.
A new leader has read no audit logs, so a lead waits for its own, and ends with no call if that shows a stranger.

## What is left

- **AC5** was left here, and [is mended](first-lookups.md).
- A refusal that cannot be set aside is no lead, and a host with no `getLatestCommit` ends none. Those accounts wait for a sweep.
- So does one that has a tombstone just when its lead is looked at, which ends the lead though the tombstone may be undone. By reading.
- An account is not filed if the fifth release evicted it, or if its host never became a candidate. It then waits for its next event or a sweep. By reading.
