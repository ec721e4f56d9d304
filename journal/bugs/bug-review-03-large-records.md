# Large records in exports took a node past `--memory` (review/03)

**Found by** a model-run review of the code.

**How it showed.** With `--memory 512MiB`, imports took up to 1,278 MiB, and entries 872.

**Cause.** Each job that waited held its largest record, up to 5 MB, in several copies.

**Fix.** A list keeps no buffer for a record over 64 KiB. An import's first part ends before any such record, and the rest is sent only when the keeper, which reads one account at a time, asks. A shared budget was not chosen: waiting imports would have held what the one being read needed.

**Elsewhere.** The background check reads imports in the same way.

**Test.** `TestAListThatWaitsHoldsNoLargeRecord` failed on 1879d136. The find's cases hold. Only they measure the import's memory.

**Cost.** One more round trip for an account of over 128 KiB.
