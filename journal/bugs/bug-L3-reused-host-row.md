# L3: a host's row went to a stranger with an account in it

**Found by** two model-run checks, of the operator's tools and of hosts' habits.

**How it showed.** An account was deleted at its host and then moved to a host that the relay did not know. That host was never read.
The next host to be added got its row: `hosts redact` of that stranger erased the account, and the stranger's count of marks went to -1, after which one of its gaps was never repaired.
A removed host's refusals also showed under the next new host.

**Cause.** `Accounts` is a count for limits, and leaves deleted accounts out. Expiry and vacancy took 0 for "no account refers to this row". The leader kept its readers' reports by id alone.

**Fix.** The index of homes itself decides whether a row is empty (`hosts/homes.go`), and a candidate goes when its last account leaves. A second count was the other option; it would have needed a scan of every account inside the upgrade's entry.
`hosts redact` and `hosts takedown` also pass over any account whose identity names another host. Reports carry the host's name.

Stored states are mended in two steps (`accounts/mend.go`). The move to version 5 counts marks, held accounts and parked commits again from their tables, and takes marked strays home.
The leader then reads through all accounts in the background, once, for the rest.

**What went wrong on the way.** The first mend counted and then moved. A stray in a row that was still vacant could then be given that very row again, whose counts were reset under it. So such rows are first taken out of the vacant list.
The tables are written blind, and a follower may apply an upgrade in one piece with earlier entries, so `Apply` now flushes before an upgrade.

**Cost.** Version 5. The index of homes is written through the indexed batch. The background pass reads 100,000 accounts a second.

**Tests.** `state/homes_test.go` and `test/regress/homes`. Those of the second fail at afaf386. All seven cases hold.
