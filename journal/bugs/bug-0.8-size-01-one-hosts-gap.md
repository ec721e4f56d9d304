# size/01: one host's gap delays the whole feed

**Found by** a model-run check, in `finds-0.8/size`.

**How it showed.** A host came back with a gap in each of 3,000 accounts, and 20 commits behind each (300 MB). The node read 97 GB, and other hosts' commits were up to 21 s late. With three such hosts they were 113 s late.

**Cause.** A backlog's batch has one commit of each of hundreds of accounts, and only the whole batch has a checksum. So each released commit cost a read of 2 MB, at the edge and again for its segment, and counted as that much in the cut of blocks and segments.

## A released commit costs its own bytes

An order record that has under half of its payload states its size, from version 9. Blocks and segments are cut by that, and their readers ask a store for just those events. The store reads the batch once, checks it, and remembers where each event ends, with a checksum of each (`store/parts.go`). That takes 8 bytes an event, within a 128th of `--memory`. Beyond that the store reads batches again, and still sends only the events.

| Option | Verdict |
|---|---|
| Each claim has its event's offset and checksum | Not built. Every commit would pay 8 bytes of log and a second checksum, for a rare case |
| The leader copies parked commits together by account | Not built. All their bytes pass the leader, and a release can come before the copy |
| The store learns a batch's layout when a part is first wanted | Chosen. A live batch, which is one record, costs nothing more |

| | Before | After |
|---|---|---|
| Bytes that stores read in `TestAReleasedCommitCostsItsOwnBytes`, for 3 MB sent | 769 MB | 13 MB |
| The case: what the node read, from files and sockets | 97 GB, in the report | 1.4 GB |
| The case: worst p99 of another host | 11 to 21 s, in the report | 1.6 s |
| The case with ten hosts | Not run | 15 GB, and 4.0 s |

Those are single runs, on a machine that other tests kept busy. With ten hosts the p99 was 3 to 4 s both while the backlogs were read and while they were released.

**Tests.** `TestAReleasedCommitCostsItsOwnBytes`, and `TestAPartCostsItsOwnBytesAndIsNeverDamaged` for damage.
