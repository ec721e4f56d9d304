# A stray went out where nothing showed a move

**Found by** [the accounts' simulation, and a model-run check](bug-AC5-absence-with-no-record.md). These were the known issue "unrecorded move", and the limit "a round trip between two lookups".

| Form | Cause | Fix | Test |
|---|---|---|---|
| No change feed | A known account's lookups read only its document | Those of a `did:plc` read its audit log. A return since the stored lookup begins the doubt | `TestARoundTripBetweenTwoLookupsLetsNoStrayOut`, with 30 accounts |

**Cost.** With no change feed each lookup's answer is larger.

**A failed attempt.** With no audit log, a stray also goes out by a fast clock, or when its host's calls fail for 90 s. Asking for two heads, and letting the stream stand in only at a host that had never named one, kept both out. But that [cost ordinary accounts their commits](bug-0.8-x-hosts-02-second-head-costs-commits.md), and was undone.

**Left open.** Those two forms, which are cases of `TestAStrayStaysOutThoughNothingRecordsTheAbsence`, and a `did:web`'s round trip between two lookups, which no log shows. The fix compares the directory's clock with the relay's, so it misses a return that is dated before the stored lookup.
