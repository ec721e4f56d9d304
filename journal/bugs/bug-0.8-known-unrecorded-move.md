# A stray went out where nothing showed a move

**Found by** [the accounts' simulation, and a model-run check](bug-AC5-absence-with-no-record.md). These were the known issue "unrecorded move", and the limit "a round trip between two lookups".

| Form | Cause | Fix | Test |
|---|---|---|---|
| No audit log, and a fast clock | One head was enough if the next commit was dated after the lookup | Two heads, as after any move, for [a week](../a-doubt-ends.md) from the last lookup | `TestAStrayStaysOutThoughNothingRecordsTheAbsence` |
| No audit log, and calls that fail for 90 s | The stream's last commit then stood in for a head | Only at a host that has never named one for that account | The same |
| No change feed | A known account's lookups read only its document | Those of a `did:plc` read its audit log. A return since the stored lookup begins the doubt | `TestARoundTripBetweenTwoLookupsLetsNoStrayOut`, with 30 accounts |

**Cost.** The second commit of a `did:web`, or at a directory with no audit logs, now waits for a head too. If a notice, a gap or a `#sync` follows before that, [it goes out with one head](bug-0.8-x-hosts-02-second-head-costs-commits.md). If its host's calls fail, it is `desynchronized` until they work. With no change feed each lookup's answer is larger.

**A wrong first try.** It wanted the second head before a pause too, where an account shows none. Both cases of the earlier chains/04 then showed again: a `did:web`'s deactivation overtook its commits. So at a pause the earlier rule applies, and one head is enough for commits that are dated after the lookup.

**Tests that changed.** Five tests of `test/regress/repair` stage a gap at an account's second commit, in a world that serves no audit logs. They now serve one for that account (`logged`), and demand what they did. As they were, they failed at the time.

**Left open.** A host that has never named a head must still be relayed, and its stray looks like a valid commit. So does one by a fast clock that a notice, a gap or a `#sync` follows before its check, and a `did:web`'s round trip between two lookups, which no log shows. The third fix compares the directory's clock with the relay's, so it misses a return that is dated before the stored lookup.
