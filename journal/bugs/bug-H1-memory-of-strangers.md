# H1: strangers took the process to three times `--memory`

**Found by** a model-run review of the readers of outside bytes, and a model-run check of the feeds, at afaf386.

**Cause.** Every limit counted bytes on the wire, or was charged after the work.

| How it showed, with `--memory 512MiB` | Fix | The case's peak now |
|---|---|---|
| Eight `listRepos` pages of 4 kB, gzipped, each became 1.4 million entries: 1.5 to 1.7 GiB | Entries are counted as they are decoded, and a page may have 32,768, which are compared a thousand at a time. Any answer over 64 KiB, once inflated, needs a place until it is decoded | 146 and 94 MiB |
| 2,000 commits that left their records out were all completed at once: 1 GiB | Eight commits of a host at a time. Each is charged to the host at the most that it can come to before anything is fetched, and an eviction ends the fetches | 213 MiB |
| 256 deflated `options_update` of 1 kB each became 349,000 DIDs: 0.8 to 1.6 GiB | A message needs a place before it inflates beyond 16 KiB, and keeps it until it is parsed. Its entries are counted before they are decoded | 89 MiB |
| Records of empty byte strings became 14 times their size in JSON: 588 to 757 MiB | A record's JSON may be three times its CBOR, with a spare for each commit ([H1b](bug-H1b-records-that-swell.md)). Beyond that it gets a note | 287 MiB |

The same mistake was also mended in a CAR of tiny blocks, in `X-Forwarded-For`, and in filters, which were charged only once their consumer's loop took them. Floats in records went through a general decoder, and a map with unsorted keys was read again for each level above it; both are now written in one pass.

An export could make each of a node's 64 fetches hold a block of 5 MB, twice over. A block above the largest tree node, 640 KiB, is now hashed as it passes (`TestAVeryLargeBlockIsCheckedWithoutBeingHeld`, atproto/car). That was a lead, and was not shown on the program.

**Places** (`system/places`) are a semaphore whose oldest holder gives way after a grace, which begins again while its bytes keep coming. A plain semaphore was the first idea, and would have traded the memory for a stop: eight hosts that stall could have kept every large answer out.

**What failed on the way.** A ratio of six would have kept every text and every list of flags whole, but then a list of `false` makes the same attack at half the size. Reserving memory for a record only as it arrived needed a limit on the fetches anyway. The first version hurt honest peers: see [N52](bug-N52-records-time-out-in-line.md) and [N56](bug-N56-limits-refuse-honest-peers.md).

**Cost.** A record that swells is given as `{}` with a note, also in a replay of one that an earlier release gave whole; subscribeRepos has it as before. A large answer or message that stalls for 3 s or 2 s is cut if another waits for its place.

**Later.** [K126](bug-K126-frames-of-a-dropped-host.md) and [E1](bug-E1-inputs-that-swell.md) are the rest of this kind.

**Tests.** `TestAPageIsBoundedInEntries`, `TestALargeAnswerThatStallsGivesWay` (outside/outbound), `TestRecordsAreChargedBeforeTheyAreFetched` (role/ingest), `TestAStalledMessageGivesWayToOneThatInflates` (role/edge), `TestARecordThatSwellsGetsANote`, `TestAnUpdateIsCountedBeforeItIsDecoded` (atproto/jetstream), `TestTinyBlocksDoNotMakeALongList` (atproto/car). All but the second were seen to fail without the fix.
