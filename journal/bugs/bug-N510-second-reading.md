# N510: a second reading saved only some of a host's accounts

**Found by** a model-run check of the fix for [L12](bug-L12-parked-commits.md).

**How it showed.** After a restore, eight accounts of one host had lost their parked commits. Three to six of them got a `#sync` in their place, though the host had them all.

**Cause.** The first account's resync set the cursor back. The next found its commit beyond that cursor, and took that for one that could not be read again.

**Fix.** Such an account waits for the reading too. It has the reader begin again, since a cursor that an event in doubt holds back looks the same.

**Cost.** A host can be dialled once for each such account. The export is fetched again after the reading, and a slow one first rests for twice its time.

**Test.** `TestASecondReadingServesEveryAccountOfItsHost`.
