# Snapshots of the sequencer's state

## The problem

An [hour's soak](separate-machines.md#the-soak) stopped at 56:45. A voter that was under a minute behind was sent the whole state, had no room to restore it, and from its next restart on exited at once. The other two then restarted, and waited for its answer.
In an earlier soak a new leader had sent its state to both followers, and the feed had stood for 15 s. There were four faults, and each now has a test.

| Fault | Fix |
|---|---|
| An install that a restart cut short was finished while the node opened, by code of its own. That did not wait for room, and the node answered nobody for as long as it took: 18 s at this size | The core starts with the restore as its first task. So there is one path, which waits for room, and the node answers, votes and takes entries meanwhile |
| A restore needed room for the old state, the snapshot and the new state: 3.6, 2.9 and 2.5 GB | If it finds the disk full it drops the old state, which the log has already left behind |
| Only a leader kept the log for an absent voter, up to 128 MB. The others kept 16 MB, so a change of leader lost it | Each heartbeat says where the leader's log begins, and the others keep as much. The 16 MB are gone |
| A leader sent a snapshot to a follower that had the whole log | See below |

## The snapshot that nobody needed

The first guess was that the short logs explained every snapshot. But a log is cut only at a committed entry, which most voters have, so they cannot explain one to *both* followers.

etcd's library answers a heartbeat of an earlier term with an empty `MsgAppResp`, only to tell the new term. If the same node leads that term too, and has not heard from the follower yet, it takes the answer for "I have everything up to entry 0", and goes on from entry 1.
A leader that was paused or on a bad link has old messages under way, and is often elected again. The core now passes such an answer on only if its term is news.
A staged test showed the snapshot before the fix. That this is what happened in the soak is inferred, since no log has the messages.

## Not chosen

| Option | Why |
|---|---|
| Every voter always keeps 128 MB | That is heap and disk on every healthy node, and a quarter of the smallest budget of memory |
| Always drop the old state first | Every restore would then have a moment at which a deposed leader's last query could see an empty state |
| Drop it before the snapshot is received | After a crash the log would begin after a state that is gone, with no snapshot to mend it |
| Write tables straight from the stream, with no inbox | It would save a copy, but the log may move only once the snapshot is durable, and the consensus package would have to know the tables |

So a voter still needs room for its state and one snapshot. With less, it refuses each snapshot until it is given room.

A flag that marked the inbox as busy was deleted: the core already wants no snapshot while it installs one.

## Details that left the manual

`--memory` bounds the process, and must be at least 512 MiB. The kernel's socket buffers come on top, with 256 KB of unsent bytes for a consumer that stops reading. Accounts are read through the kernel's page cache, where each takes about 170 bytes. One that is not there costs a read of 4 KiB. Their changes wait in up to a fifth of `--memory` or 3.5 GiB, and with less the sequencer writes more.

For a voter that is behind, the sequencers keep a log on their disks: up to the state's size or 1 GiB, whichever is more, or a quarter of the state or 128 MiB if the voter is down. It takes at most half of the spare room. A voter that needs more fetches the state's files at up to 256 MiB/s, or half of what link and disks carry. That resumes if either end restarts within 15 minutes and the log still reaches back, but gives way to the next leader's files once waiting has cost more than beginning again.

## A voter with a full disk answered nobody

The independent check then filled a running voter's disk, and restarted a second voter. That waited for the first one's answer, and the feed stood until there was room.
An answer waited for all earlier writes, so that it never claimed less than the disk might come to hold. But claiming *more* only makes the asker stricter. So a voter whose disk has stalled now answers at once, with what it is still writing.
The exception is a request to move to a later term, which is a promise and must be durable. The asker now counts only answers to that very request, where it had looked at the term alone.
