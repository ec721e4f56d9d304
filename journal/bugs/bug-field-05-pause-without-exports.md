# A pause emptied an account whose host gives no exports (field/05)

**Found by** a model-run check that staged the habits of real hosts.

**How it showed.** An account was deactivated for 2 s at a host that refuses `getRepo`. A backfill then had 1 of its 22 records.

**Cause.** A deactivation ends all kept rows, and only an export could pay the debt of the return.

**Fix.** After two failed fetches, the reader *recalls* the rows from the kept files, passing over the deaths that were only pauses, and sends them as an entry. No `sync` opens it: with a list of collections, that would have had apps drop their other records. If the rows make up the head's tree, the debt ends. Otherwise it stays, and is counted. The sequencer takes such pieces only while no missed change lies behind the debt.

A first version ended the debt of an account whose host had just gone back, before that was known. An export of another head now keeps the debt.

**Elsewhere.** A reversed takedown takes the same way. Rows that a redaction covers, or that a lost file has withheld, are not recalled.

**Test.** `TestKeptRecordsComeBackAfterAPauseAtAHostWithoutExports` failed on 1879d136. The find's case holds.

**Cost.** A recall reads every file that has the account, one at a time on each node. A purge, at the earliest an hour after the pause began, still removes the rows.
