# One slow `getSegment` stopped every other backfill (review/01)

**Found by** a model-run review of the code.

**How it showed.** While one client read 34 MB at 256 kB/s, another's block of 729 bytes got no answer in 60 s.

**Cause.** A download held its bytes in one pool of memory to its end.

**Fix.** One that finds no memory soon is sent from a file with no name. Those take at most as much disk as `--memory`, up to 2 GiB.

**Elsewhere.** Slow readers of blocks filled the same pool.

**Test.** `TestASlowDownloadHoldsUpNoOther` failed on 1879d136. The find's case holds.

**Cost.** That disk. Clients that fill it too still make others wait.
