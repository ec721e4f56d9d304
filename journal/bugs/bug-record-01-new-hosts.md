# New hosts kept the first import open (record/01)

**Found by** a model-run check of a record of clients' requests.

**How it showed.** One new host without a stream every 45 s kept every plan at 503.

**Cause.** Any unswept host of the last minute began the wait again, and so did any host's listings.

**Fix.** Only the hosts of the import's first minute count. Later ones are counted in `lacking`, and their accounts go through the log.

**Elsewhere.** A new leader begins that minute again.

**Test.** `TestNewHostsWithoutAStreamKeepNoImportOpen` failed on 1879d136. The find's case holds.

**Cost.** Hosts that are added later fill more slowly.
