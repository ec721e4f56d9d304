# Backups, jumps and lost events

## The problem

Five faults were reproduced in the second release. A lone node on a snapshot under 10 s old used seqs again. Folders that were copied in turn gave a cluster of 503s.
`skip-lost` took two read errors for a loss, and destroyed 11 events that had three copies. One event from a fast clock left `time_us` a year ahead. And a time cursor inside a clean stop was refused.
Each came from trusting a guess: a file's age, a state's list of files, an error's meaning, one clock.

## When to jump

[The stamp](seq-jumps.md) told a folder from its copy, but not from its snapshot. Nothing on a disk can, so a voter now vouches for its disk only once a leader has answered it. A lone node jumps at every start.

That made rare things common, and three had to follow:

- The list of jumps rides in every heartbeat's reply, so it keeps the newest 256.
- A cursor that is a time in a jump, or the last seq plus one, is now ordinary. It gets a notice. Only a seq inside a jump proves a loss.
- An erasure waited for the log to be rewritten up to a head that no event had.

`restore` used the Unix time and other jumps the time since 2026, so the seq could fall. The Unix time would have lowered nothing, but above 10^15 both records feeds read a cursor as a time. The lower scale stays.

## What a restore believes

| Option | Against |
|---|---|
| Keep the state's list of stores, and have the operator remove the lost ones | A removal waits for copies that will never come, and stores are unhealthy for files that expired since the backup |
| Advance log time by the backup's age, so that those files expire | One wrong clock empties the window |
| Trim the window up to the last loss | The last minute before a backup is the likeliest to be lost, and would take the bucket's three days with it |
| Forget every member, and let the stores say what they have (chosen) | Events have one copy until a second store joins |

Stores already reported files that were not placed on them, and had them taken back if they were scarce. So the choice needed one command, and one rule: an extent that no store has is placed on none.
The command is applied before the new group's log begins, and that log starts at the state's index. A backup, which has no log, then needs no path of its own, and the rule against sending an earlier group's entries went.

## What is lost

A read gives "gone" only if every holder says that it lacks the record, or has been replaced or written off by the operator. It then looks again with a fresh plan, a payload at a time,
and only once every store and the bucket have told this leader what they hold. Consumers and rewriting share that one test.
The leave to skip is the leader's memory of the seqs that the status showed. A replicated field would have needed a new command, and outlived its reason.

## Clocks

| Option for a leap against monotonic time | Against |
|---|---|
| Never believe it | A suspended machine stays behind until it restarts |
| Believe it after ten minutes | A year's error that lasts eleven is there for good |
| Slew towards it | Every fault leaves an error |
| Ask the directory's `Date` header | It would cover a lone node that starts fast, but a mirror's slow clock would date every event |
| Believe it once it has lasted as long as it is large (chosen) | A lone node that starts fast is still believed |

Among nodes the median counts, and of two the earlier.

## What was wrong at first

- The state machine's rules for the first release were to go with the code that let it be a member. But a stopped node's log has entries that its state lacks, and they must give the seqs that were served. They stay.
- The status first showed one run of lost seqs, and leave for the next replaced it. Folders that were copied under load had two runs in one segment, which was then never written. It now shows a span over all of a segment's losses.
- The node that created a cluster dated its first second by its own fast clock, before it had heard another. A leader now waits up to a second for most members.
- A test of a backup from before a cluster grew failed once. A spare had heard the old voter's view a moment before it was asked, and had overwritten the voters that it remembered. It now records only what a leader says.

## Details that left the manual

Each step is safe to repeat or interrupt. A restored node does not start while it reaches the old cluster. Of two restored nodes, the one with the older state joins the other, and keeps its own in `sequencer/set-aside-*` for you to delete.
Delete the `sequencer/` of a lost node that turns up, [before it starts](../docs/promises.md#p1-an-event-that-has-a-seq-is-saved). Never resume a snapshot of a node's memory.

- An account that was being repaired at the moment of the backup can stand still for two minutes, and get a `#sync` in place of the commits that waited.
- Later takedowns, bans and redactions are applied again, from the copies in the stores' folders and in the bucket. Those of a store that is down apply once it returns. Later limits are undone.
- Earlier events replay if a store or the bucket still has them, in whatever file. Any that are gone [wait for `skip-lost`](../docs/storage.md#lost-events).

After a restore, the stores or the bucket hold files that the state does not know. `cluster status` shows them as `Unknown`. They are kept for one retention, so that you can still restore a newer backup.

- A store that runs out of room gives them up, oldest first.
- One that has events of the window is read in place of what is gone. `cluster remove` waits until those are written again.
- One that cannot be read shows as a `Problem`. Until it can, or you delete it, no event is called lost and no erasure ends.

## One loss, in many segments
After a restore with no events, a consumer met three errors in a row, each advising the cursor of the next, and `skip-lost` was needed once for each segment's worth. A loss was cut where a segment ended. It now reaches to the first event that can be read, for at most 5 s of looking, both in the error and in what is given up.

A segment with no copy left failed its upload until it expired. Never offering one would be simplest, but after a restore the bucket may already have it. So it is tried, and once found nowhere it waits for a copy to turn up. Replacing it by an empty segment, as `skip-lost` does for extents, was not built: until it expires it still counts as unavailable, and an erasure waits for it.
