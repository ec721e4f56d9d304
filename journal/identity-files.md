# Carrying identities in a file

A new relay looked up every account that it met, at 440 to 600 a second. `--directory-mirror` spared that, but read 15,000 operations a minute, which is over four days for 90 M, and showed no progress.
Every running relay has those identities already. The danger in copying them is P3: a copy names the host that an account had, and not the one that it has.

## The argument

A file is a short cut for the mirror's import, and uses its rule: an imported row is hidden until the import has read on to the relay's own place in the change feed.

1. **The file is true as of one operation, its mark.** The exporter picks a moment, passes the fence, takes the operation at its cursor, and leaves out each row that has changed since the moment.
2. **The importer finds that operation**, by its DID, CID and date. Where the seqs agree, that takes one request, and it reads on from there. At another server of the same directory it goes back an hour, as the follower does.
3. **It reads from the mark to its own place only after the last row is stored.** So it does not matter whether the file is older or newer than the relay.
4. **Meanwhile the follower stores every change**, as a mirror's does. Otherwise it could drop the move of an account whose row is still on its way through the log.
5. **A row that the relay has looked up, or had from its feed, is never replaced.**
6. **Each file has a round, and only the last round's rows are ever shown.** A row's stamp names its round.
7. **No past is guessed.** An account that has ever moved is left out, and one that has changed after the mark is untraced. Each costs one audit log.

## Options

| Option | Outcome |
|---|---|
| Set the relay's cursor back to the file's | The fence would halt the feed until it had caught up, and consumers would get an `#identity` for each repeated change |
| Compare the directories' URLs | A mirror has another URL and the same operations. A restored directory has the same URL and other operations |
| Look a sample of the DIDs up | A fork has the same DIDs, and differs only in its latest operations |
| A mark before the scan and one after | It needs two searches. Leaving out the rows that change needs one |
| No rounds | My first design. A mirror that has read for a minute has rows from years ago. If the file lacks one, and the import goes on from the mark, that row is shown with a host that is long left. A file that was stopped halfway does the same |
| Go on from the older of the two places | Right, but it makes the file useless to a relay that was started with `--directory-mirror` |
| A second file after a finished import | Refused. A new round would hide the rows of accounts that are in use |
| One request for the whole file | An election would restart it. Parts can be repeated, at any leader |

A directory that goes back during an import may have lost what the file says, and no later operation would undo that. So the round is given up.

## The stream

The reference server replays its stream for a week (`catchupDurationMs` in its `sequencer.ts`), and refuses an older cursor. So at the public directory the stream serves a file's catching up, and only the end of a mirror's import. A server that replays everything serves all of it.
The import dials after its first page and then after each hundredth, with a spare turn. It asks for its last operation again, since a stream that ignores its cursor would skip to the present with no sign. Only pages end an import.

## Speed

One node with 12 GiB, on ten cores of a busy machine, with its folder in memory. The 20 M identities are made up, and take 1.1 GB. Each ran once.

| Pages are sent | Import | The node's CPU-s; peak memory | Export afterwards |
|---|---:|---:|---:|
| In the file's order | 68 s | 213; 4.1 GB | Stopped after 100 s |
| Mixed | 58 s | 203; 2.2 GB | 53 s |

I had expected sorted rows to be the table's best case. They all fall into its last range, whose changes are then written back in one piece, and are sorted again for each part of an export.

With 100 M, in 5.5 GB, the node had 13 GiB and the lowest priority on 32 cores whose load was 80 to 130. Its folder was in memory again, and the mark was at the feed's end. One run:

| Import, with the check of the file | The node's CPU-s; peak memory; bytes written; folder | Export |
|---:|---:|---:|
| 465 s | 1,048; 2.9 GB; 43 GB; 7.2 GB | 349 s, of all 100 M |

The mirror's import of as many took 2,350 CPU-s, from a directory with no limit. Not measured: a quiet machine, a real disk, three voters, and an import beside live events.

## The first day

`scenarios/directory/first-day.yaml` has 46 M accounts on 6,600 hosts, frames of 5.6 KB, and a directory that is 100 ms away. Each ran once on a busy machine, and was clean.

| Commits/s; `--plc-lookup-rate`; length | Most lookups in 10 s | Most requests for `/export` in 5 minutes | p99; worst 10 s | Cores |
|---|---:|---:|---|---:|
| 350; 500; 100 s | 3,679 | 181 | 1.12 s; 1.22 s | 1.7 |
| 100; 150; 310 s, at the lowest priority | 1,536 | 471 | 1.24 s; 1.72 s | 2.4 |

Those are many cores for so few commits. I did not profile them, and suspect the first sweeps.

## What is left

- A file does not say whether its directory has audit logs. At one without, an account that had been away and back before the exporter first saw it is taken to have no past.
- No test stages the race of step 4. It is argued.
- A mirror's progress is lost when a file begins, even if that file is then given up.

The files, the stream and the status add about 960 lines to the relay.
