# A restart is a pause

## The problem

Every start was treated as one on an old disk. So a voter that crashed while another was dead stopped the feed for good ([S10](bugs/bug-S10-restart-beside-a-dead-voter.md)), a lone node did not start beside a silent bucket ([known/09](bugs/bug-known-09-no-replay-before-the-time.md)), and an only voter did not start beside a silent address ([K31](bugs/bug-K7-former-voters.md#k31)). The note on S10 says that the proof must be in another node's memory. That was wrong: the machine's own memory outlasts the process, and is in no copy of a disk.

## The design

A sequencer keeps a *memo* in a file on a tmpfs (`node/memo`). The core gives a new one with each output that follows a write, and the loop stores it before it sends or applies anything (`core/memo.go`). It has the term, vote, commit and last entry on the disk, whether the run had recovered, and what it could vouch for. A run whose disk has all that is the same run after a pause. Four things had to come with it, and each was found by asking what a paused process has that a new one lacks.

| A paused process | So the resumed one |
|---|---|
| Keeps its incarnation, and is refused once a copy has run | Takes no new number. If it is refused, it starts again with a new one and no memo |
| Remembers the others' incarnations, also those that its disk did not take | Has their book in its memo |
| Has the entries that it had yet to write | Vouches only for what was written. Otherwise each kill under load would have made a jump |
| Is in one folder | Needs the same folder. There is one file for each node, so a copy that runs on the same machine replaces it, and a restore removes all of its cluster's |

A stop can last longer than any pause does, and a relay may be restored elsewhere meanwhile. So the memo ends the wait for silence, but not the look. The core listens for half a second, and gives the memo up at any sign of a rival. If most voters vouch only by memos, the leader gives the bucket 2 s, goes on asking while it serves, and steps down if that names a later history. After 10 minutes the memos still excuse the voters from recovery, but the start waits for the bucket and jumps.

The first version kept its history too. With memos in all the old tests, two then failed for good reason: a copy that was taken during a stop no longer found a later history in the bucket, and started unasked. So such a start draws a new history, with no jump.

## Options

| Option | Why it lost |
|---|---|
| A boot id or a counter on the disk | A snapshot of the file system has the same, within one boot |
| `mmap` in place of `pwrite` | A write takes 3 µs with its encoding (one run, on a shared machine), twice for each entry, beside a sync of a millisecond. The simulated kernel could not have seen it |
| Jump at each start all the same, but without the waits | It needs the time. And a relay that had been replaced would make the newest history, so that the real one waited |
| No limit of 10 minutes | A machine that was given up a month ago, with keys that no longer work, would serve erased posts |
| Any folder, with a warning | A memo on a disk that is put back with it vouches for that disk. The planted mistake splits the history |
| Delete the partings, about 150 lines | A reboot or a replaced pod beside a dead voter works today only by them |
| A parting and a memo, either of which will do | Unsafe. The next run goes on by its memo with the third voter, and the keeper later gives the parting to an old disk |
| A parting, and then no memo | A model-run check stopped both survivors of three. The parting ended with its keeper, and neither could go on |
| A parting at each stop, whose keeper the next run must ask | Stop all three, and some two could not start without the third |

So a run leaves a parting only if a voter has been absent for 2 s, or if the process is a container's first. Its memo then names the keeper, and counts once that has answered. **That gives one case up:** a machine that reboots in good order while all are up, and finds on its return that one other has failed, now waits for that one. Before, it went on if the one that was left had its parting.

No rule can have both. A keeper cannot tell a third voter that has failed from one that has gone on with the memo's run behind a partition. So the run must know which kind of stop it is. It now also leaves a parting if its memo has been deleted, and the systemd unit deletes that while `systemctl is-system-running` says `stopping`. That gives the case back, as far as 0.7 had it: the keeper must be the one that is left. A wrong guess costs only a wait. `/run/nologin` and `/run/systemd/shutdown` would need no unit, but are made by other units, in no order with this one. The line was checked against systemd's manual and source, and by `systemd-analyze verify`, but no machine was shut down with it.

Since 0.9 an absent voter is no reason for a parting ([core/01](bugs/bug-0.8-core-01-warm-voter-waits.md)), and a parting vouches as a memo does ([core/04](bugs/bug-0.8-core-04-one-reboot-waits-for-the-bucket.md)).

## What it gains and costs

One run each, on a shared machine: three nodes at 500 commits a second, one away for 28 s, and each other killed for 1 s. The worst p99 was 3.4 s. The seventh release stood still until the third returned, at 24 s. Outside tests, 642 lines came and 39 went.

## What it does not cover

- A lone node with no bucket that runs on another machine, and within 10 minutes on the first again, makes no jump there. No seq is used twice, but the later ones are lower.
- A folder that was moved, and told to skip recovery, is fenced only by the voters that heard it. Started again on the first machine, it can lead a second feed with one that did not, as a paused process could.
- A snapshot of a machine's memory has the memo too, even if the node was stopped.
- The unit and the manifest were not run under systemd or Kubernetes.

## Tests

`test/dst` gives each machine a memory and incarnations, and has three new faults: the kill of all processes, a move to a copy, and a return to the former machine. 150 seeds passed. Six mistakes are planted, and each splits the history in its story: any disk matches, the memo is late, it outlasts a power cut, it stands beside a parting, the run takes a new number, and a peer forgets the numbers.

Whole nodes have it in `regress/restore/memo_test.go`, `regress/leader/olddisks_test.go` and all random runs. Other tests reboot before each start, so that they stage what they did.

| Changed | Why |
|---|---|
| `TestAVoterCrashesWhileAnotherIsDead` now passes. `TestAVoterLosesPower...` has its old steps, with a reboot | S10 is left for that |
| `TestAVoterRestartsWhile...` keep their memory. `TestAVoterRebootsWhile...` test the partings | |
| `TestAVoterThatCouldNotStoreALaterProcessIsToldOfIt` pauses the twin around the stop | It relied on the case that was given up. It failed unchanged |
