# Followers

A second site needed the cluster secret, with which it could ban consumers and take a backup. A *follower* is an edge outside the cluster that reads its *origin's* public port with a key. The directory's and the backfill's types of that name became `feedReader` and `logReader`. Raft's own term stays where voters are meant, and so does the scenarios' `target: follower`, which existing files use.

It adds about 2,100 lines to the relay, and replaces none.

## What an edge needs

Four things, by a reading of its calls: its standing (bounds, bans, halts, a history's id); confirmed bounds for each new consumer; the live feed; and history, with the search by time.

| Option | Why not, or why |
|---|---|
| Read `subscribeRepos`, as rainbow does | It has no event times, no asides and no pieces, so the records feeds would differ. It tells of no redaction |
| Let a key open some calls between nodes | The order log and the extents hold what no consumer may see: refused events, and redacted ones until they are erased. Every change between nodes would become a public one |
| The `rpc` package over a WebSocket, with its own handlers | Least code for the calls, but it puts the cluster's framing before strangers, and one admission could not charge each read |
| A second implementation of the feeds | Each filter, cursor rule and notice twice |
| **Seven calls over HTTP, behind the edge's two seams** | Chosen |

The seams are these. `assemble.Source` gives blocks, from the stores or from the origin. And the edge keeps its ordinary `control.Client`, whose leader is a deputy in the same process that answers from the origin's last word. So cursors, filters, compression, the cache, its files and the admission have no second version, and the edge asks in five places whether it is on a follower.

## One word

A first design pushed the standing on the live stream. Then a paused follower would wake to an old word and take it for new, a chain would need each word's age, and two followers behind one balancer could keep each other fresh for ever.

Instead the follower asks four times a second, and at each new consumer. A word is `ConfirmBounds` at the leader, which a follower in between must pass on. So a word is always younger than its request, the lease of five minutes runs from that request, and a loop only times out.

With no word within a second, a consumer is judged by the last bounds, marked provisional. The edge already puts off a cursor beyond such bounds with a 503, so there is no false `FutureCursor`.

A model-run check then put the followers behind the balancer that they followed. The words timed out as planned, but the live streams made a loop whose signs of life hid that, and kept-alive connections led back into it for good. Now a sign of life counts only beside a word, a 503 drops the idle connections, and a follower refuses another of its own URL with 421, which the caller tries again at once. A first fix also ended a stream that stood below the word's head. The test of that passed without it, since a stuck edge ends its followers' streams already.

## One rule for all that goes back

A restore, older disks and a new relay at the same address all begin another `model.History`. Each can renumber the redactions, so even copies below the jump may be wrong. Telling the harmless jumps from the others would save one reconnect, after a reboot of all voters. So on any change of history, at the end of the lease and when its key is refused, the follower *starts over*: it closes its consumers, and drops the edge with all its copies. Every read names the history, so a balancer cannot join two.

## Copies and redactions

Recent history is the edge's files of renderings, which now take frames too. They have no names, so nothing outlasts the process, and a follower that was down through a redaction has nothing to erase. The price is that a restart empties them. Files that last would need an index, a check at each start and a lease that a wrong clock cannot stretch.

The origin's erasure waits for no follower. An edge voids every block from before an *erased* redaction, which would empty a follower's disk each time. So the deputy says that none since its first word is erased, and the edge goes on telling blocks apart by account.

The leader notes each follower before it confirms its word, in memory. A new leader cannot know those that were cut off before its term, so for five minutes `redact` also names each follower's key that it has not heard of. A row in the state would be exact for shared keys too, but a restore loses it, and a read-only key would then write to the log.

## History

| Question | Choice |
|---|---|
| Who divides it | The follower, at multiples of 512 seqs, so it reads ahead with no round trip for a plan. The origin may end an answer elsewhere: at 8 MB, at a loss, or past a hole |
| A narrow filter | Its hashes go to the origin, whose guides pick the events. A scan would move days of the whole feed for ten accounts |
| A time cursor | A mark for each 100 ms of the live feed answers it locally, so a returning crowd costs the origin nothing, and is served during a cut |
| A long cut | Over 65,536 events behind, the live feed goes on at the head, and the gap is history. One stream that caught up would keep new consumers waiting for minutes |
| Quiet filters | The follower asks for the origin's spans, and adds none: a forged one would make the origin skip events in silence |

## Keys

The origin's bans, plans and hashes of keys hold on a follower, so it is no way round a private relay. It counts quotas by itself, and all that it fetches is charged to its own key. To pass a consumer's key on would make quotas exact, but strangers would then share the follower's address, or the origin would have to believe the follower about theirs.

## What it costs

`scenarios/follower.yaml` cut to 25 s, on a machine of 32 virtual cores (AMD EPYC): 6,000 commits/s of 5.6 KB, no TLS, and a follower of 4 cores, 80 ms away, with 300 mixed consumers. The goal was a p99 within 30 ms of the origin's and the one-way delay. Two consumers at the origin give its p99 in the same run.

| Commit | Follower's p99 | Origin's | Beyond that and 40 ms | Generator late at p99 | Cores waited for the host |
|---|---|---|---|---|---|
| fce854d4 | 261 ms | 116 to 128 | **93 to 105** | 42 ms | 9 s |
| | 322 | 162 to 315 | up to **119** | 40 | 14 |
| | 97 | 29 to 33 | 24 to 28 | 5 | 11 |
| d906d7f2 | 102 | 32 to 34 | 28 to 30 | 7 | 1 |
| | **2,650**, which failed P4 | 1,613 to 2,906 | | 1,042 | 229 |
| | 92 | 28 to 29 | 24 | 4 | 6 |

So it met the goal in the three runs whose generator was on time, and narrowly. The other three stalled in their first 10 s, with the generator and the origin; that was not traced. An edge of 4 cores inside the cluster gave the same consumers 43, 47 and 75 ms, so most of the 24 to 30 ms is the pause between writes to a crowd. The follower took 1.4 to 1.6 cores and 0.9 GB, and that edge 1.3 to 1.4 cores.

The origin's cost, from four lone relays side by side with one consumer of the whole feed each, in µs a commit:

| And also | Run 1 | Run 2 | Run 3 | Bytes, for each of the feed |
|---|---|---|---|---|
| Nobody | 260 | 198 | 186 | |
| A plain consumer | 265 | 199 | 186 | 1 |
| A deflated one | 307 | 236 | 224 | |
| A follower | 331 | 255 | 242 | 0.54 |

A follower thus costs half a plain consumer's bytes, and one and a half times a first deflated consumer's CPU. That is mostly packing, 37 µs an event, which further followers of that node share. Plain blocks would save it, but bytes are the bill that followers are for.

**With default flags the goal is missed.** Events then come in bursts of about 4,000, and the follower's whole feed was 82 and 98 ms beyond, in the two calm runs (d906d7f2, one consumer of each kind). One core takes 150 ms to pack a burst, so d906d7f2 packed and unpacked on several. That lost: in three pairs on a shared machine, with 4 cores at the origin and 3 at the follower, it was 197, 126 and 133 ms beyond, and the plain loop 69, 69 and 53. The likely cause is that the first block of a burst then competes with the later ones. It is deleted, and the plain loop was not run again on the quiet machine with those flags.
