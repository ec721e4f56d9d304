# E1: six more inputs took the process past `--memory`

**Found by** a model-run review of every reader of outside bytes, after [H1](bug-H1-memory-of-strangers.md). Each was then shown on the program, with `--memory 512MiB`, in one run before and one after.

| Input | Before, MiB | Fix | After, MiB |
|---|---|---|---|
| 13 clients offer 300,000 WebSocket extensions | 1,732 | Offers beyond the first KiB are declined unread | 130 |
| 13 clients send 120,000 different parameters | 521 | Over 100 names are refused | 180 |
| 1,000 hosts stall in an upgrade's header of 63 KiB of empty fields | 1,111 | A header may have 16 KiB, as in Node.js, and is parsed only once it is whole | 98, and 104 at the new limit |
| 600 `did:web` sites send such a header, and no body | 673 | The same limit. A redirect's or a refusal's header is dropped before the next wait | 131, and 326 at the new limit |
| 400 hosts each list 32,000 unknown accounts | 1,968 | See below | 361, of which 144 MB were live |
| 64 exports of 730,000 blocks of 5 bytes that look like tree nodes | 722 | An export of over 50,000 nodes is a large one. Lists spill to disk sooner, and `--memory` bounds the large fetches and the walks of small ones | 170 |

By reading alone, a list's cursor and the lines of a page of the directory got limits too. Documents of 21,000 empty keys (289) and requests of 120,000 empty fields (334) stayed within the limit, and were left.

**Pages.** A page stayed in memory for as long as its accounts took to look up, or its host's stream was late or down, and nothing bounded them together. Now what a host lists beyond the accounts that it is known to have needs a place, by its size. A page that finds none is dropped, and read again once it has one. A pass that keeps its place for a minute while another waits is ended, and made again. Sweeps and learners have separate places.

**Q66**, found by a model-run check of this fix. A learner that gave way was left to the next regular sweep, so at 512 MiB, 24 hosts of 1,200 silent accounts were listed only in part. It now ends its hundred lookups, and gets in line for the same page again. `TestALearnerThatGivesWayGoesOnAfterItsTurn` was seen to fail without that.

A plain semaphore would let hosts that disconnect keep every place. Places for all pages would let strangers hold up a large honest host at each of its 200.

**Cost.** Under that pressure a new host's first sweep takes longer, and a page is requested twice. Below 1 GiB a node fetches one large export at a time, where it was two.

**Not bounded.** A host that really has its accounts keeps up to 1 MB for a page of 1,000 without a place. Each kind of input fits, but all at their worst together could still pass the smallest `--memory`.

**Tests.** `TestARequestDoesNotSwellAsItIsParsed` (edge/admit), `TestAHeaderThatStallsIsNotHeldParsed`, `TestHeadersAndCursorsAreBounded` (outside/outbound), `TestAPageWaitsForItsMemoryUnreadUnlessItsHostHasTheAccounts` and `TestAnExportOfManyTinyNodesIsALargeOne` (role/repair) were seen to fail without their fixes. `TestASweepThatGivesWayIsMadeAgain` guards the new path.

**K50 was not shown.** 100 hosts each delivered a valid commit on every connection, to earn the preference in evictions, and then left a frame of 2 MB unfinished. So did 400 with 120 kB. New hosts' commits of up to 900 kB took at most 62 ms, and the process 194 MiB.
