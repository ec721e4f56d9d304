# The second head cost an ordinary did:web its commits

**Found by** a model-run check of the fixes (`x-hosts`). Release 0.8 does not have it: it came with [an attempt to fix "unrecorded move"](bug-0.8-known-unrecorded-move.md).

**How it showed.** An account with no audit log had one commit relayed. Its host then sent more events back to back, with no fault. A status went out without the commits before it, a gap or a `#sync` swallowed them, and an `#identity` overtook them.

**Cause.** Those commits waited for a second head. No head leads back over a gap, an inactive account names none, and notices do not wait. An earlier repair had covered only the inactive status.

**A failed attempt.** Any notice, gap or `#sync` ended the wait for the second head. That mended the report's rows. But three earlier tests still failed with no audit log: two in which every call fails, and one with a throttled host.

**Fix.** The rule of 0.8 is back: one head is enough if the next commit is dated after the lookup, and the stream stands in for a head after 90 s. Principle 8 of the design decides: caution for a rare history may not cost the common one its events.

**Cost.** A stray goes out by a fast clock, or at a host that names no head for 90 s, as in 0.8. That takes a round trip before the first lookup and a late stream, and is part of **unrecorded move**.

**Tests.** `TestTimelyCommitsOfAnAccountWithNoLogNeedNoSecondHead`, and `test/regress/repair/secondhead_test.go`, which has the report's rows with default flags, and up to 40 commits. The tests that had been given an audit log run without one again.
