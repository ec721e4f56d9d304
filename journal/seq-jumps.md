# Seqs after a disk goes back

The stamp and the scale of `restore` have since been [replaced](backups-and-losses.md).

## The problem

Two reports showed seqs used twice under default settings. A lone node that was started on an older copy of its folder used five seqs again.
A backup from before a cluster grew elected itself, because a spare with an empty log counted towards "most of the `--join` addresses".
And an edge took any hole in the order for a jump, so a cursor among lost seqs went on in silence.

## When to jump

| Option | For | Against |
|---|---|---|
| At every start of a lone node or a whole cluster | Sound, with nothing to detect | Each restart breaks consecutive seqs, which the docs promised |
| If the last entry is older than some seconds | Simple | A copy that is put back within those seconds passes |
| A counter kept outside the data folder | Catches snapshots of the folder's disk | Writes outside `--data`; a container loses it anyway |
| The inode and change time of a file, and their age (chosen) | No copy can forge a change time; a snapshot is caught by its age | A snapshot started within 10 s passes |

In a cluster the voters say in their heartbeats whether they vouch for their folders, and a majority must. The leader's own word is not enough:
it may be the one voter that was outside the last quorum.

## How far

The time in microseconds, as `restore` uses, needs no state. But it is above 10^15, where `/subscribe` takes a cursor for a time.

The first design added one seq for each microsecond since the state was written, which keeps jumps small. It is safe along one line of descent, and a property test showed that it is not across two:
after Monday's backup has been put back, Tuesday's jumps less far, and the seq falls. So the target depends on the clock alone: the microseconds since the start of 2026, about 3 × 10^13.
A head above that, from `--first-seq`, `restore` or a slow clock, adds strides of a sixteenth of that date's Unix time, which makes the jump of `restore` one of the family.

The jump uses the command that the first release knows, so it also works in a cluster of mixed versions. New programs list jumps at version 1 too.
No rule reads that list, and the upgrade command carries the leader's, so the voters agree from then on.

## The only voter

`journal/consensus.md` chose most of the `--join` addresses over all, so that a stale one could not stop the feed. That traded a right answer for time.
It now waits for all, and for the voters that they name. With the old rule put back, `TestGoingBack` splits the history in its first seed.
The argument follows at the end.

## What was wrong at first

- A node that outlived the lost events was to notice by the head in the leader's last answer. An edge can be 100 ms ahead of that, and the test hung. It now uses the edge's own newest seq.
- Old programs were refused by the view alone. A node that has just restarted has none, and the upgrade test got an old node into a cluster at version 2 that way. The folder's format now counts too.

## Details that left the manual

No seq is used twice, even after going back to a backup or a snapshot. So when a lone node starts, or most voters start together, the seq jumps to the microseconds since 2026 began. A relay whose seq an earlier release put above that keeps its distance.

| A consumer's cursor | Gets |
|---|---|
| An event that the relay holds | The next event, across any jump |
| A seq inside a jump, from lost events or another relay | The error `OutdatedCursor`, with the cursor to go on from |
| A time at which the relay was down, or on the records feeds the last seq before a jump plus one | An `info` named `OutdatedCursor`, and then the next event |

## Why a voter with an old disk is safe

Raft assumes that no voter forgets a vote or an entry. Here one voter at a time may, so each start follows these rules.

1. **It listens first.** It asks the others for their terms, logs and memberships, and takes no part in Raft. "The voters" are those of the most current log that anyone shows.
2. **It waits for all the other voters.** Each quorum that it was in had another member, or was itself alone. That member shows every term and every committed entry of that quorum.
   If some stay silent, a quorum without itself will do, once that quorum has moved to a term in which no forgotten vote or confirmation counts.
3. **It then votes only in later terms** than it heard of, so never twice in one, and only for logs as current as the best, so that each leader has all committed entries. It stands only once its own log is such a one.
4. **If its disk shows it as the only voter,** the cluster may have grown since, and its log names nobody to ask. It waits for every `--join` address, every learner, and every voter that any of those names.
   Each node, spares and edges too, keeps the voters that it last heard of in `node.json`. A majority of the addresses would not do, since they may all be spares with empty logs.

Rule 4 needs `--join` to name one other node that knows the present voters, or one of them. If an address on the list is gone, `cluster status` names it: correct the list, or run `cluster skip-recovery --yes`.

When most disks are old together, no voter remembers the lost entries, and these rules cannot bring them back. The jump then keeps their seqs from being used again.
It does not depend on the rules above: if most voters know that their folders are current, one of them was in every quorum, and otherwise the seq moves past all that can have been issued.
