# A restart lost the deletion of a `did:web`

**Found by** a model-run check of accounts.

**How it showed.** A `did:web` was deleted with its document, and the relay restarted 10 s later. `deleted` never went out.

**Cause.** Only a frame in memory could pass without a document. A range that a new reader inherited waited for one.

**Fix.** A range records the seq of its last status that needs no document, stored from version 7 on. While the document is missing, that one event is read again.

**Elsewhere.** A frame that was let go for want of memory, or while the site gave no answer, was lost alike.

**Tests.** `TestTheDeletionOfAnAccountWithNoDocumentOutlastsItsReader`.

**Cost.** One short second connection.
