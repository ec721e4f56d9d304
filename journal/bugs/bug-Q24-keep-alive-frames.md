# Q24: keep-alive frames kept a quiet host's gaps from being mended

**Found by** a model-run check of hosts. The fixes for L10 and M24 caused it.

**How it showed.** A host sent an `#info`, or a frame of an unknown type, every 10 s. Commits behind a gap were still parked after 200 s.

**Cause.** Repair waits for a stream to advance or to be silent. Such a frame did not advance it, and began its silence again. A survey's silence had the same mistake.

**Fix.** A frame with no seq that is no event, or one that cannot be read, does not end a silence. The time that the reader spends on it still does not count as one.

**Cost.** None.

**Test.** `TestKeepAliveFramesDoNotEndASilence` (role/ingest), seen to fail without the fix.
