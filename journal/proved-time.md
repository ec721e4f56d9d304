# One proved time, and seqs that come only from it

**The problem.** Four mechanisms asked whether a clock was wrong: each process's disbelief in leaps, a jury of the nodes' clocks, the leader's weighing of all clocks against the outside, and each reader's own question to the directory. A dozen bug entries (W6, D1, M11, M12, N91 to N93, G13, G17 and others) are fixes of one of them that broke another. Three bugs were left.

| Bug | Cause |
|---|---|
| N92 | After a patience, a jump went by a clock that nothing had borne out |
| K22 | `--first-seq` could pass the clock. That added a stride to the state, which earlier backups lack |
| R133 | A reader believed the directory's `Date` alone |

## The rule

A time is proved when at least two voices show it, and no other time has as many (`sequencer/clock`). The voices are the asker's wall clock, the directory and three hosts. Hosts only bear out one of the first two. Voices that agree within 3 s go before those that agree within a minute.

- The proved time runs on by the monotonic clock. Heartbeat replies carry it, and the next leader goes on from it if most voters vouch for its log. So a failover needs nobody outside.
- A leader that finds no proof asks the other voters for theirs. That replaces handing over to one that reaches the directory, and also covers a leader whose own clock is the wrong one.
- Each node compares its own clock with the proved time, and says so in its heartbeat. No delay on the way can then look like a slow clock.
- Before a rev is refused as from the future, the leader proves the time again.
- A jump waits for a proof of its own, and then until the time has passed the seq. `--first-seq` cannot pass the time. Only `cluster skip-recovery` adds a stride, and existing ones stay.

## Options

| Option | Why not |
|---|---|
| The log's last time as a voice, so that a quick restart needs no outside | A snapshot of a machine, or a board with no battery, comes back with a clock that agrees with its old log. That is just the jump that reuses seqs |
| The log's record of how wrong each clock is, as before | It only helps when every clock is wrong and the directory is away at a cold start. The default feed waits for the directory then anyway |
| Trust the local clock with `--directory-outage=flow` | Hosts can prove the time then, and with no host there is nothing to relay |
| Let hosts set a time that no clock shows | They are strangers, and the busiest are whoever writes most |
| Other nodes' clocks as voices | They share faults ([D1](bugs/bug-D1-shared-wrong-clock.md)) |

## What was wrong at first

- The leader used a round of the last second for a reader's question. A pause stops the monotonic clock too, so that round could be from before it, and the test of M12 lost its commit. The round must begin after the question.
- A leader with no proof still told its clock's time. A reader judged its first events by that, before the next heartbeat, and took a rev from the future. Such a leader now tells none, and a reader that has none asks.
- A leader that died within 100 ms of the first proof left it to nobody. If the proof overrules its clock, it now lets two heartbeats pass before it dates an event.
- The test of M12 shifted only the directory's clock, which is R133's input with the opposite answer. A real pause shifts the hosts' too, and the test now does.

## What it removed

801 lines went and 424 came, outside tests. Ten named durations went and six came. Eight flags, and five readings of the time in each leader, became one reading with three standings.

## Costs and limits

- A cold start with neither the directory nor a host serves nothing, not even history. With every clock wrong it needs both.
- A new relay whose clock disagrees with the directory's dates nothing until it has a host.
- Two voices that are wrong alike, such as a clock and the only host on one machine, look like two that are right. So does an operator who vouches for a wrong clock.
- A backup from before an earlier release took a `--first-seq` above the clock still needs a trace of that. With one, the restore waits for the operator, who then adds the stride.

The cases `first-seq-falls` of W3 have no verdict, since their flag is refused. `TestASeqThatIsAheadOfTheTimeKeepsRisingThroughARestore` (upgrade) takes their place.

## The misdated events

One run of the fifth release, on overloaded cores and around a partition, had 1,333 of 81,272 messages with a `time_us` over a second before their send or after their receipt. Its record was not kept. **It was not repeated.**

| Program | Messages | Misdated |
|---|---|---|
| The fifth release | 5,124 | 0 |
| The same, with a staged stall (below) | 5,114 | 0 |
| This one | 5,138 | 0 |

Each was three real nodes for two minutes, on three overloaded cores, with one node paused for up to 3 s every few seconds.

Reading gave one candidate. The leader read its clock twice, and took both readings for one moment, so a stall between them put its time ahead by as much. An event that is dated then holds all later ones there until the time has caught up, and 1,333 events were 2.7 s of that feed. But the next look, at once after the stall, puts the time right, and staged stalls of 2 s misdated nothing. It would take a second stall. The present code makes each reading from one call.
Nothing was found that dates an event early. `TestWrongClocksAmongFaultsMisdateNoEvent` now checks both sides on whole nodes, through partitions, pauses, power cuts and leaping clocks.

## Details that left the manual

The cluster's time dates events and jumps, and says which revs lie in the future. It is *proved* when at least two of these agree within a minute, and no other time has as many: a voter's clock, the directory's `Date` header, and those of the three busiest hosts. Hosts only bear out one of the first two.

The time then runs on, also from leader to leader, whatever any clock does. The leader proves it again each minute, and before a rev is refused as from the future. A node whose clock is over a minute off warns in its health, and reads no hosts if half of the readers are left.

A relay that has to jump serves nothing until the time is proved, also with `--directory-outage=flow`. The leader's clock counts alone only if the directory answers with no `Date`, and neither it nor a host has ever told the time.

## What a model-run review found

Each was staged on whole nodes, on virtual time, and failed before its fix.

| Find | Cause | Fix |
|---|---|---|
| With right clocks, events were dated 4 s before their send, until the next proof | The leader had no voice from outside, and took a voter's answer that had been 4 s on its way. The call's patience, 5 s, had to allow for the voter's own round | The answer says how long that round took. One that was over a second on its way is none, as for a heartbeat |
| A jump that waited for the time to pass the seq landed about 70,000 above the last seq that it knew | The wait ends just there, and a history that ran ahead has its lost events just there. So the wait aimed at them | It lasts an eighth longer. That fails only if the start comes in the last seventh of the lead, at 20,000 events/s |
| One account with future revs held up its host's stream for a round each second: 1 s for each commit under a slow directory | Each such rev asked again, and the leader makes a round a second at most | A reader asks once for an account, for as long as that rev stays in the future. What follows it could not chain |

Four tests of a restore above the traces in folders and bucket had come to pass by the time alone, once their `--first-seq` was lowered. They now have an operator vouch for a fast clock, and that showed the second find. A stride in place of the longer wait would be exact, but earlier backups lack it.

**The misdated events** were not repeated as such. The first find has their look, but in code that the fifth release lacked. Every reading from another machine is now stamped after it arrives, so a stall can only put it behind, never ahead. With right clocks, pauses of up to 3 s, slow links and partitions, 8 seeds of 108 events each were all dated within 10 ms of their spans.

**Wrong guesses.** A power cut was expected to need an operator where the directory sends no `Date`, or where the relay has no host. It does not, on one node or three: one voice from outside is enough, and the start goes on within 10 s of its return. It does need one if the only two voices disagree and no third can be had. Serving replays before the proof was weighed again, and left, for the reason in [D1](bugs/bug-D1-shared-wrong-clock.md).

A second model-run review read the proof, its way from leader to leader and the wait before a jump, and found nothing beyond the limits above.
