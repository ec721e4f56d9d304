# y-records/04: a former key replaced records that were imported

**Found by** a model-run check of fixes, in `y-records`. Release 0.8 has it too.

**How it showed.** The relay had imported an account under its present key. The host paused the account, and served an older repository with a forged record, under a key that the account had replaced half a year before. Backfills and lookups had it within 5 s.

**Cause.** [A former key](bug-0.8-user-01-a-head-that-the-feed-cannot-reach.md) was held against the feed's head, and an account that has not written has none.

**Fix.** It is held against every head that the relay has verified: the feed's, and that of the export from which the kept records came. Both of its conditions then apply: no such head is later than the key, and the key was left at another host. The very commit that was imported still counts, so such an account returns from a pause as before.

The check had proposed the debtor's `Copied`. That is zero for an account that is not owed, as in a second import, and once the host lists a later rev, which a forger can do. So the leader now also gives the head as it is stored, from version 9.

**Cost.** One call to the leader for each export that fails with the present key, and two reads for each account whose debt is asked about. A quiet account that writes with no event, and then replaces its key at the same host, stays in `lacking` until its next commit.

**Left open:** a host that has the key which an account left at another can forge its records until it writes, which the test expects. Such an export looks like one from an account that wrote during its move. A host with any former key can forge the first export that the relay sees. Without kept records, or after an import by release 0.6, no export is remembered.

**Test.** `TestAFormerKeyReplacesNothingThatWasImported` replaces the test that expected the bug. It adds a key that was left at another host, an import under the same former key, a later rev in the list, and a second import. Its account that arrives later held before too.
