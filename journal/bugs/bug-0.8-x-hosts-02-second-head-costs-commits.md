# The second head cost an ordinary did:web its commits

**Found by** a model-run check of the fixes (`x-hosts`). Release 0.8 does not have it: it came with [the fix for "unrecorded move"](bug-0.8-known-unrecorded-move.md).

**How it showed.** An account with no audit log had one commit relayed. Its host then sent more events back to back, with no fault. A status went out without the commits before it, a gap or a `#sync` swallowed them, and an `#identity` overtook them.

**Cause.** Those commits waited for a second head. No head leads back over a gap, an inactive account names none, and notices do not wait. An earlier repair had covered only the inactive status.

**Fix.** One rule, `trustTimely`. Commits that 0.8 would have relayed at once wait for the second head only while nothing but their own chain follows them. Any notice, gap or `#sync` ends the doubt first, so the feed is that of 0.8. Principle 8 of the design decides: caution for a rare history may not cost the common one its events.

**What stays.** A stray, or a chain of them, is dropped if its host is asked before the stream brings anything else. One that is dated before the lookup, or in the future, always waits for a head.

**Cost.** A stray that is dated after the lookup goes out if a notice, a gap or a `#sync` follows it before the check, as in 0.8. That takes a round trip before the first lookup, a late stream and a fast clock, and is part of **unrecorded move**. An ordinary second commit still waits for its host's calls, and a `#sync` stands in for it if the host's head is ahead and its stream never goes on.

**Tests.** `TestWhatFollowsTimelyCommitsLetsThemOut`, and `test/regress/repair/secondhead_test.go`, which has the report's rows with default flags, and up to 40 commits. The open part is a case of `TestAStrayStaysOutThoughNothingRecordsTheAbsence`.

Of the tests that the earlier fix gave an audit log, `TestAHostsSyncKeepsTheCommitsBehindAGap` runs without one again. Four still fail without one: two in which every call fails, one with a head that trails, and one with a throttled host.
