# Processes, folders and histories have recorded identities

**The problem.** An address stood for a process ([G11](bugs/bug-G11-twins.md)) and for a folder ([Y31](bugs/bug-Y31-edge-at-an-awaited-address.md), [Y12](bugs/bug-Y12-seat-of-a-down-voter.md)). Sixteen seconds of silence stood for a history that was over ([K21](bugs/bug-K21-lost-relay.md)), and half a second for an address that nobody has ([K7](bugs/bug-K7-former-voters.md)). Each had a test that showed the guess to be wrong.

## Processes

Each start takes a number above its folder's last (`cluster/incarnation`). A sequencer hears only the highest that it knows of each node, and has that in `node.json` before it answers a probe. Recovery already asks so many voters that an earlier process then has no quorum. That process is told to exit, whatever its address.

An old disk has a low number, and must still come back with no operator.

| Option | Outcome |
|---|---|
| Ask the peers before the start | It waits 2 s for each silent address, and still misses those that start later |
| Take a higher number when refused, and recover again | Answers under the first number fence nothing, so the core would have to restart in place |
| Never take less than the clock's milliseconds | Chosen. Safety needs only that all peers order two numbers alike. An old disk with a slow clock exits once, and its folder then has the number to pass |

Raft's hard state would have been the natural place for the numbers. But edges and stores have twins too, and the previous release must still open the log until version 6.

A start still asks the address that its folder last knew, and exits if its own id answers. Without that a supervisor would start two twins in turn for ever. Two that advertise one address can do so, but never both vote. A sequencer whose disk fails, or hangs for a second, answers without having stored the number.

## Folders

A node says whether its folder has ever been a member's. Only a new one replaces the node that was last at its address. The state tells it whom it replaced, and the folder keeps that. Without this, a restore that is repeated would wait for the store that the first one had replaced.
"It has never moved" was weighed as a simpler sign. But an edge that returns to its own address, which a store has taken meanwhile, would have replaced that store.

## Histories

Each jump draws an id. The check against the bucket has moved from each node's start to the elected leader, just before its jump. That one has every committed jump, so a node that had merely missed one no longer needs to ask its peers, or the other history. A later history means a wait for the operator, even if it is silent. A bucket that cannot be read means a wait until it can, unless the state has never used one. A restore passes the same gate, so its own search of the bucket went.

All these waits, and those for the time, are one type (`system/hold`): what is awaited, and what an operator must know in order to skip it.

## Cold starts

The proposal was to wait for every `--join` address. But then a power cut would need an operator wherever the list names a machine that was lost long ago, and the manual calls it the list of the *first* sequencers. So the folder records the list with which it last followed a leader. A voter that finds no leader waits for any address that has been added since, which shows that the disk may be older than its flags.

## What cannot be told apart

| One history | The other | Both have |
|---|---|---|
| K7. Voters 1 to 3 were replaced by 1, 4 and 5. Old disks of 1 and 3 start with 2, and 4 and 5 are cut off | A power cut, with 4 and 5 in `--join` from the first day and unused | The same disks, flags and answers |
| K21. A lost relay starts after a restore elsewhere, with no bucket and no address in common | A power cut | The same |

The safe error would be to wait at every cold start. A power cut must recover alone, so both start, and `docs/promises.md` states the limit. With a bucket, both are caught once the present relay has jumped. The case `K21` has none, and still shows.

## What it removed

Of the nine mechanisms that asked whether a history is current and alone, twins became numbers, and the lease's question and the restore's search became one read. Recovery, vouching, parting, the folder's stamp, founding and continuity stay: they deal with disks that have forgotten, which no record on those disks can show.

Together with [the time](proved-time.md), 1,277 lines went and 1,157 came, outside tests. The gain is small, since the numbers, the waits and the folders are new code. Three kinds of wait at the entrance went, and so did the roll call of the fourth release, with its 10 s.

## What a model-run review found

**A restart in an outage of the bucket stopped the feed** until the bucket was back, on one node or three. The fifth release went on. Such restarts are common, since an outage or a bad key is just when an operator restarts a relay. The read guards against a lost relay and not against a reused seq, which the proved time rules out.

| Option | Outcome |
|---|---|
| Never wait | A lost relay that turns up after a week leads a second feed if the bucket hiccups |
| Always wait | Puts the bucket on the live path after every crash |
| Wait for good only if the log's last proved time is over 10 minutes old | Chosen. Nobody gives a relay up and restores it sooner. A relay that had run on for those minutes would not have been stopped either, and two that run contest the lease |

**A restore did not wait for the bucket if its backup was from before the bucket's first use**, though the fifth release did, and the bucket may have the only trace of a stride or a takedown. It waits again.

**Left, and stated as a limit.** A sequencer that cannot store a process number still answers. To refuse would let one full disk stop the restart of another voter. It stores the number as soon as it can, so harm takes twins, that disk, a restart before then, and a partition.

**Wrong guesses.** That a voter which had once heard "no leader" would wait for a new `--join` address for good: it asks again. That a lost node's heartbeat could replace the process that was restored from its folder: heartbeats of another group are refused first. That the bucket's takedowns would be missed after a start without it: the stores offer them once it returns. These were settled by reading.

A second model-run review read the process numbers, the waits, the check against the bucket and the jump, and found no loss and no reused seq. It staged nothing new for them. Its verdicts on the tests are in [replaced-tests.md](replaced-tests.md#since-83d8e9e).
