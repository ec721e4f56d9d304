# y-records: a deleted record came back though its host had shown a later head

**Found by** a model-run check of fixes, in `y-records`.

**How it showed.** An inactive account deleted a record with no event, and returned. The relay saw the later head in an export just before the host went down (01), or only in `getRepoStatus` (02). It then served the kept record.

**Cause.** A later head was recorded only after a failed fetch, and only from `getLatestCommit`.

**Fix.** An export's head is recorded too, and the status gives the rev where `getLatestCommit` gives none.

**Test.** `TestNoKeptRowComesBackOnceAnExportOrAStatusHasShownALaterHead`.

**Cost.** An imported account, whose status has a rev that its host made up, is not recalled while `getLatestCommit` fails. It counts in `lacking`.

## Seen and left

No fix was tried for these. Each was shown on real processes.

- **03, new since 0.8.** Under 0.8, `getRepo` fails and `getLatestCommit` names the later head. The host goes offline, and the relay is upgraded. The deleted record is served (3 of 3). `Queries.Ahead` takes any row with no question for tracked, also one whose debt is from 0.8.
- **Only the stream is down, new since 0.8.** The relay recalls the kept rows after about 25 s without calling the host, which would have named the later head (4 of 4).
- **04, in 0.8 too.** An export under a former key replaces records that were imported under the present one, since the imported rev is not compared (3 of 3). `TestAFormerKeyReplacesNothingThatWasImportedUnderThePresentOne` is expected to fail.
