# K126: memory passed `--memory` while lookups hung

**Found by** a model-run check at afaf386.

**How it showed.** With `--memory 768MiB` and a directory that did not answer, 30 new accounts on 30 hosts each sent 20 commits of 1.8 MB. Run again, the process took 933 MiB, and a profile showed 874 MB of live frames.

**Cause.** Hosts that hold too much are disconnected, and their waiting events stop counting at once. But a lookup in flight points at its account's line, and the line still had its events. So each round of evictions freed nothing until the lookups timed out, and the hosts were read again meanwhile.

**Fix.** Dropping a host empties its lines. With 10 commits on each host the peak is now 188 MiB, and every commit arrives once the directory answers.

**Cost.** None.

**Test.** `TestALookupThatHangsKeepsNoFrameOfAHostThatWasDropped` (ingest/triage), seen to fail without the fix.
