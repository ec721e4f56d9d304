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

## Releases pass the load window

Three ways led around the window.

| Way | Now |
|---|---|
| A resync's first step did not wait, and its last was not counted. So no account with under 32 commits ever met the window | Each step waits, and is charged what it let out (`sequencer/releases.go`). Hosts take turns in that line |
| A filled gap, a reactivation or a head let out everything in one command | A command lets out one step of an account, and eight in all. The state lists the rest, and the leader works through that list in turns (`accounts/paced.go`) |
| The window took an untried edge for 300 MB/s if it had one consumer, and 48 MB at once had it close that consumer | Releases are reckoned as a stranger's bytes, from a tenth of that |

The [earlier try](bug-H3-strangers-delay-everyone.md) lost commits because other events overtook a release, or waited for it. Now none does either. A commit or `#sync` that follows the parked ones is parked behind them. Anything else first lets out the whole rest, so that it finds the state that it always did: a status, an `#identity`, a fork, a disputed commit, a move or a new key. An operator's takedown does not.

| Earlier loss | Test |
|---|---|
| N59, an account's own events | `TestNothingOvertakesALump` |
| N71, a slow list and new keys | `TestManySmallLumpsShareTheirStepsAndLoseNothingToNewKeys` |
| N72, a restart | `TestARestartDuringALumpDropsNoCommit` |

`TestSeedsWithLargeCommits` has random faults fall between the steps. Of 1,000 seeds one failed, for [another cause](bug-0.8-resync-forgets-a-refused-commit.md). `TestOthersGoOnWhileParkedCommitsAreReleased` and `TestManyResyncsReleaseNoFasterThanTheEdgeTakes` show the pace.

**Left open.** A host that wants a lump gets it for one `#account`. The README keeps **burst of large commits** for that, with `TestOthersGoOnWhenAStatusFollowsParkedCommits`.

**Cost.** One account's release has at most 1,500 commits a second. One that lasts for seconds can be met by a check, which then fetches the repository for nothing.

## Parking filled the serial part

With the window, the case's ten hosts left another host's p99 near 1 s while their commits were released. While they were read it was still 3.5 to 6.2 s. A profile showed the log's one goroutine busy for about 4 of 5 s, nearly all in `park`: two searches for rows whose bytes are gone, and two lookups of a twin, for each commit.

From version 9, one search serves 16 commits of an account, and the twin of a format before version 6 is not looked up. For an hour after an extent with parked commits has gone, each commit searches as before. Without that hour, `TestACommitThatIsLetGoLeavesItsAccountMarkedAndNoRow` failed.

| Ten hosts | Worst p99 of another host |
|---|---|
| No gap (the control) | 2.6 s |
| With the window | 3.5 s, and 6.2 s on busier cores |
| With cheaper parking too | 2.4 s in one span of 5 s, and under 1.9 s in the rest. The run was cut with nine tenths released |

Those are single runs, on four cores that the hosts and other tests shared. So the aim of 2 s is not shown, and needs an idle machine. No test guards the number of reads. Nothing holds a backlog back for a log that is slow to apply, so any other costly claim can do the same.
