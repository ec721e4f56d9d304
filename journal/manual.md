# Halving the manual

The manual had grown from 18,700 to 24,200 words while it was meant to shrink. Most of the growth was thresholds, each with its exceptions: a page said when a node was demoted in eleven numbers, none of which an operator can set.

## Options

- **Shorten every sentence.** That was tried for the second release, and gave sentences that a reader could not parse.
- **Generate the reference from `--help` and the metrics' help.** It removes no word that a reader must read, and the release archive would need a build step.
- **Keep only what a reader acts on.** Chosen. A number stays if a consumer meets it or an operator sizes by it. The others are beside their code, where they were already written once.

Three pages on load became one, because the mechanisms that they listed were deleted. The runs of older programs are in `second-release-runs.md`. About 650 words on running the simulator moved to `scenarios/README.md`, beside the rest of its reference, and so were not saved.

The promises kept every caveat that still holds.

## Reasons that left the manual

- Connections use Reno on loopback and CUBIC to private addresses, because BBR paces and stalls within a site. A distant consumer gets BBR.
- A commit may name a path twice only to delete it and then create it. In any other order it holds a record that nobody signed.
- A sweep waits up to five minutes before it believes a host that lists none of its accounts, since the host may have started on the wrong disk.
- A leader that hears no node declares none down, since it may have stalled itself.
- One bad link says nothing of which end is at fault, so a cluster of two demotes nobody for its links.
- When moving under the old name, the new relay is stopped for a minute first. It can date an event earlier than Jetstream does a moment later, and a consumer that changed over between the two would miss it.

## The second cut

With zones, backfill and Jetstream's second version, `docs/` had grown to 20,300 words. The same rule brought it to 16,000, of which 1,300 are the tables' bars. That misses the goal of 14,000: what is left is mostly reference, procedures and the promises' limits. The paragraphs that lost a threshold or a mechanism are whole in their subjects' entries, under "Details that left the manual".

A model-run walk followed the manual through the demo, a backfill, the sample, three nodes in zones, a backup, a restore and a redaction. The cluster's steps lacked the admin password, adding a host and `--keep-records`. Nothing said that the demo's port is not the samples', or that a backfill first waits for the import.

Smaller facts that left it:

- `time_us` rises by at least 2. An `options_update` applies from when the relay has read it. Filters and shards make deflate save less.
- Jetstream mostly starts an expired cursor at its oldest event, starts a future seq live, ignores the second version's filters in the first, and leaves out a record with a float. `@bsky/jetstream` could not be installed, so the simulator's apps follow its rules.
- A restore keeps the retention. Run as root, `restore` acts as the folder's owner.
- Segments stay on the stores while any node has the old bucket's address, or the new bucket lacks the newest segment. A node that alone cannot read the bucket is unhealthy.
- The retention that fits leaves out time in which hosts wait for room, so it can be unknown.
- A far edge is never demoted for its distance, and feeds no edge outside its zone.

## The third cut

`docs/` had 15,800 words by `wc -w`, and a sample of 390 in a file of its own. The same rule applied, with one more: nothing that `--help` says is repeated. The glossary went, since each page explains its words or links to them. About 240 words on virtual time moved to `test/README.md`, and so were not saved. The result is about 14,500 with the sample, of which 1,500 are the tables' bars and other punctuation. No caveat left the promises.

**The sample is on the consumers' page again.** Moving it out had saved a reader nothing, and left three cases of [W8](bugs/bug-W8-untold.md) with no verdict, since they run it from that page. Nothing was wrong with those cases, so they were not replaced. `silent-gap`, `silent-deleted` and `silent-tombstone` hold unchanged at 76df7134.

A model-run walk on loopback took the demo (scaled down), a backfill, the short sample, one node grown to three zones, the moderation commands, a redaction, a backup, a restore and a removal. It did not take the steps for indigo, Kubernetes or a bucket. The pages' names and numbers were compared with the source. Three things were false:

- Two voters' clocks were said to prove the time. Only the directory or a host can bear one out.
- `driftwood_edge_consumers` was said to have a state `broadcast`.
- Four labels of refusals were missing.

Limits that left the manual, and where they are set, under `internal/`:

| Limit | In |
|---|---|
| A host has 5 minutes to begin an export, and must then send 16 KiB/s, or 128 KiB/s beyond 32 MiB or 50,000 tree nodes | `role/repair/download.go` |
| Sweeps learn 200 accounts a second on each node. Without `listRepos`, a host is asked about 150 a minute | `role/repair/repairer.go`, `unlisted.go` |
| A host that answers no ping is dialled again within about 30 s. An unreadable frame is skipped after three more tries, and the host is swept. One that resets is read from its oldest event | `role/ingest/stream` |
| An event that is set aside counts as refused after 30 s of contradiction. Its host has a minute to replay it, on a stream with no break since | `role/ingest/triage` |
| A host's HTTP header may take 16 KiB | `outside/outbound/client.go` |
| A large message is cut if it stalls for 2 s while another waits | `role/ingest`, `role/edge/socket/listen.go` |
| A request of over 8 KiB is cut if it stalls for 1 s. A feed's URL may have 100 different parameters | `api/port/port.go`, `role/edge/admit/request.go` |
| Loopback gets 40 tries of the password a second, unless it is a proxy | `api/admin/auth.go` |
| A record becomes a note if its commit's JSON exceeds three times its CBOR plus 2 MiB | `atproto/event/records.go` |
| A store reserves an eighth of its room, up to 1 GiB, for rewriting, and exceeds a `--max-disk` of under 16 MiB | `cluster/model/node.go`, `role/store/disk/workspace.go` |
| Parked commits can delay an erasure for an hour if the stores are full | `role/sequencer/state/storage/pins.go` |
| Kept accounts are spot-checked against their heads, and one that differs is sent anew | `role/backfill/check.go` |
| With five voters, an event waits up to 1 s for a third store, so that the feed can go on without any two nodes | See [degraded-machines](degraded-machines.md) |

**What is left.** The promises' limits are still the hardest text to read. `scenarios/README.md` has 5,600 words, and was not cut.

## The fourth cut

`docs/` had 14,740 words by `wc -w`. The rule was the same, and the result is under 13,850. The largest saving was in the metrics: those that serve only diagnosis are now listed by subject, since each one's `HELP` line has its meaning. The commands are listed by task. The promises lost only sentences that another bullet, another page or the changelog has.

A model-run walk on loopback took the demo, a backfill, three nodes in zones with SeaweedFS and `--keep-records all`, the loss of a zone, a far edge, a redaction, a frozen bucket, `--keep-records none`, and two restores: one with two of the three stores, and one with only the backup and the bucket. It found:

- The README said to add `--keep-records`, which needs a value. The error read `expected value value but got "EOL"`.
- `cluster status` showed nothing of kept records, though backfills wait while those are behind.
- After the first restore, backfills waited 65 s, and `driftwood backfill` printed nothing meanwhile. Seven files of kept records that the backup listed were on no store, and were then made again from the window.
- After the second, backfills waited for `skip-lost`, and the error blamed a lack of room. All records were then imported again, since the last events were lost before they had been kept. The manual named only expiry as a cause.
- A backup to a folder's name left its draft behind.

**Left:** `driftwood backfill --cursor` with a seq in the future prints nothing and succeeds. The kept records can lag behind a cursor that the live feed gave, so the plan's tip does not show that it is wrong.

Facts that left the manual:

- A resync verifies only the signed head once the host has refused the repository, failed for 90 s or taken an hour.
- A host that was never used, banned or limited is forgotten after a day offline.
- A beat is 20 or 40 ms. The records that follow a `sync` are stored and sequenced like batches (`repair/entries`), and `sequencer/successor` says when the leader gives way.
- Health is 503 once events have waited 5 s for stores that are up, or a voter's disk has stalled for 5 s. It warns of a clock that is over a minute off, and before a host has used its share of the disk.
- An edge with only a slow disk keeps the consumers that it has. When memory is short, the hosts that use the most are disconnected.
- Extents become segments within about a minute. A longer retention applies at once.

## Rewritten for a newcomer

Four cuts had left sentences that only their writer could read, such as "a start that is no pause waits for the bucket". The limits of the promises lay on four pages, and known issues had four styles of id. So this pass changed the order and the words, and cut less.

| Change | Why |
|---|---|
| The promises keep their main limits, and `docs/limits.md` has the rare ones | The page went from 2,080 words to about 1,000, and a reader who needs every case has one place to look |
| Backups, kept records and followers have their own pages. `identities.md` went into `accounts.md` and `directory.md` | A page had two or three topics, under a title that named one |
| A start is *warm* or *cold*, where it was "a pause" or "no pause". A *trial* is a *rehearsal*. *Window* means only the retention window | Each had another meaning nearby |
| The feeds, a backfill and `cluster status` show real output | No page had shown a message |
| Every figure is in `docs/performance.md`, and those of 0.7 in [earlier-figures](earlier-figures.md) | Six pages had some, and the README's headline was of 0.7 |

Plain sentences and examples are longer, so the README, the changelog and `docs/` shrank only from 32,000 words to about 30,700, without the sample programs. The changelog keeps each old upgrade step, but lists one that a later release has replaced only under that release.

**Checks.** A script listed each old sentence whose words no new line had, and each was read: ten facts were put back. A model-run walk on loopback took the demo, the three feeds, a lookup, one node grown to three, a replacement at the same address and at another, a plan, a follower, a backup, and a restore with a lost store. A second took three zones with SeaweedFS, a redaction, and `restore --latest` on empty folders. Neither took the steps for Docker, systemd, Kubernetes or indigo.

**Known issues.** Each test that is expected to fail was run, but for that of release 0.6's records, and each still showed its bug. The rows with no test were compared only with the journal. One was stale: "forty laggards raise the live p99 by up to 70 ms" had been [traced to the simulator](parked-consumers.md#wrong-guesses). What stays open is that laggards six hours behind were never run.

### A model-run trial

A model that had not seen the project worked from the README and `docs/` alone, on loopback, and opened the source only to look for three decisions. It did not run `make test`.

These worked at the first try: the demo, growing one node to three, replacing a killed leader, a backup and a restore, and a key with quotas. So did a consumer written from "A sign-up". After its node's kill it had the same 251 posts of its account as the demo's relay, and after the restore and `admit-cursors` the same 557.

| Stumble | Change |
|---|---|
| No page of `docs/` said how to give one's own relay simulated hosts, so it used the demo's, at the second try for lack of `--allow-private-hosts`. Three minutes in, the directory's limit stopped both relays for 107 s, during which the trial's was restored. One host's replay ran out, and 80 accounts got a `#sync` | `simulator.md` has the commands, which were then run, and the README links to them |
| Growing to three took the seq from five digits to fourteen, with no warning | The step says so |
| The simulated hosts have no `listRecords`, which "Copying from the hosts" needs | The page says so |
| The samples reconnect to one address, and an account's records were listed only as "a new user's" | Reworded |
| `plans list` shows no limit on anonymous connections, where the manual says 64 | The page names the flag |
| "acme has its plan's 1 connections" | Reworded |
| The map had no row for a former host's commit, and "from before a move" led to another rule. For a slow consumer it named first a file that only declares the limits' type. For a segment it had the rule, but neither expiry nor the deletion. Each took two or three searches | The rows name the functions |

**Left:** when a plan refuses `tail --cursor 0`, the error advises `fromTime`, which `tail` lacks. A halt's "retry after 1m25s" does not count down. `cluster status` shows a dead node's last count of consumers, and a term that grows by hundreds of millions at a restart. `hosts list` shows `STORED` as 0 B for small hosts that have sent events.

### Mechanisms that left the manual

Nobody can set these, or act on them.

The load window:

| Bulk | Waits for | Queue |
|---|---|---|
| A surge: live events beyond the assured rate | Most edges | 350 ms |
| A backlog: events over 5 s old | Every edge that has consumers | 200 ms, or 470 for the latest consumer |
| Repository entries; parked commits after a resync | Every edge | 60; 100 ms |
| A flood: over four times the assured rate | Slow clients too | 40 ms |

An edge that gains nothing in 10 s of waiting is passed over. The window starts by assuming that the edges can send 300 MB/s in all. Without `--plc-unlimited`, events come in bursts, which consumers have about 0.75 s to read. A late edge begins to shed consumers after a second at a delay of 500 ms, or after eight at 150 ms, and one of the whole feed counts as 18 of records.

A page of the directory counts as the end if one of at least twice its length, and of 100 entries, came within 10 s. Three things show a cut:

| Witness | Shows a cut when |
|---|---|
| A *probe*: a request for old entries, beside every tenth poll | It comes back shorter than the last |
| `/export/stream` | A page lacks an operation that the stream had shown before it was asked for. That page ends nothing |
| The next page, where the stream is silent | It has an operation that is dated over 0.3 s before the last poll, by a guess of the directory's clock |

With no long page, the p99 within the public limit was 1.2 s at one operation a second, 2.0 to 2.4 s at five, and 1.6 s at fifty. A 429 halves the rate of polls down to 0.39 a second, and that of lookups down to 1.

The relay dials a host three seqs before its cursor:

| The host | The relay |
|---|---|
| Has another event there, or none, or says `FutureCursor` | Goes back to the last event that is the same, or to the host's oldest, and sweeps. Consumers get nothing twice |
| Is silent for 15 s | Keeps its cursor, and asks from the host's oldest event |
| Refuses cursor 0 | Searches for the lowest that it takes |
| Cuts every replay at the same event for a minute | Goes on from the lowest later cursor that replays, and sweeps. If that event is the host's newest, it waits for another |

A host that never answers pings may be silent for 90 s, or for ten minutes before its first event. A sweep asks for the heads of up to 25 accounts that have just moved in, and of a 24th of all, at least 25. Sweeps learn at most 66,000 silent accounts a second beside 6,000 events, and 20,000 beside 20,000.
