# A position in a host's stream is a seq

**Problem.** `drop-backlog`, a takedown and an import stored "now" as a host's position. If the connection broke before the first event, dates and silences had to say where that had been. Six fixes in a row ([L11](bugs/bug-L11-imported-host.md), [N51](bugs/bug-N51-from-now-by-no-clock.md), [N02](bugs/bug-N02-survey-and-silence.md), [N07](bugs/bug-N07-slow-clock-again.md), [Q25](bugs/bug-Q25-host-that-replays-nothing.md), [G22](bugs/bug-G22-probe-that-is-cut.md)) each moved the guess, and three stayed open. All of them rebuilt the boundary after it had been promised.

**Rule.** The boundary is found before anything is promised, and only from what the host sends. A silence may choose the next question, or the harmless direction.

## Dropping a backlog

The node that takes the request asks the host (`stream.End`): it gallops until `FutureCursor`, bisects, and takes a seq only if the host has shown that one and called the next one future. A host with no `FutureCursor` can still show a live event. Otherwise the command fails, and offers `--through`.

| Option | |
|---|---|
| Read the replay to its end, as the survey did | A flood of gigabytes does not end within a request |
| Bisect | Chosen. L11 had rejected it at "50 dials a host", which matters for an import and not for one command. A small log takes two |
| Listen live first, which costs a busy host one dial | A host that takes no cursor for 0 would make the command succeed at its first old event |
| Probe and listen at once | A host that takes one subscription refuses that |

Two wrong guesses, both found by the seeded test of hosts' habits or while writing it: that `OutdatedCursor` for N proves a seq N+1 (some hosts say it for their newest, expired event), and that any event on a connection with no cursor is new.

A takedown still stores no cursor, since the boundary is when its ban is lifted. That finds the seq first.

## Imports

A search for each of 30,000 hosts would take some 20 dials at every quiet one. Reading all from their oldest event would put a day of the whole network before the first live event. So the first connection has no cursor, while the stored position becomes 0 at once. An event on it moves the position there. Five seconds of silence, or any break, has the host read from its oldest event, which loses nothing, and is little since the host is quiet.

**Cost.** The last day of quiet hosts is relayed after an import.

## An expired cursor

The digest used to be replaced by a marker, so that a failover cost a quiet host one dial ([why](quiet-hosts-in-the-soak.md)). The plan was to keep the digest beside a flag, and to check for a reset at the first event. That needs a new format, and either a second connection (X7) or giving up a live event for a replay (Q25).

Instead every connection asks for the last event again, and *stays* after `OutdatedCursor`. A reset or a widened window then shows by the digest alone, with no clock. A first event that skips seqs raises the epoch. Only one question is left open, whether later events have expired too, and a second connection at the cursor asks it after 5 to 9 s of silence.

**Cost.** That second dial, for each quiet host and each move, 256 a second for each node at most, and off the path of events. With 3,000 hosts, a window of about 25 s and two nodes killed in turn, the simulator counted 6,746 connections, no resync, and a clean record. The marker of the fifth release is now a digest that matches nothing, which is how that release treated it.

## Replacing a connection (R128) and a silent reset (R66)

Repair closed a silent stream to dial another, so a proxy that refused new connections for 45 s delayed every account by as much. Now the second is opened first. A host that refuses a second connection and a host that takes only one, with that one stalled, look the same, and only time is lost either way: after 50 s of refusals the first is closed. Such a host's repairs take that much longer.

A host that had reset, and took the old cursor in silence, was told from a slow replay only by waiting 90 s, and its commits became a `#sync`. Now a second connection glances at its oldest events after 5 s. A commit below the cursor that was made after the newest event read shows a new stream, and nothing is lost. A replay that merely ends below the cursor was rejected as evidence, since a pause would then relay a dropped backlog. So a reset that happened before this node began to read the host still takes the slow way, within two minutes.

## Positions that the fifth release stored

| Stored | Now |
|---|---|
| Imported, and never dialled | As a new import |
| Imported and dialled | Read from its oldest event |
| Dropped, and banned | Gets a seq when the ban is lifted |
| Dropped, and still no cursor | Read from its next event, with a sweep for each connection |

In the last case, an event behind the first live one was either dropped or written during a break, and only a date could tell. It becomes a `#sync`. The same holds for a host that answers cursor 0 with an error.

## Removed

The seam, the surveys, the replay probe and `ExpiredDigest`: 434 lines in two files, with 8 timers and limits (25 hours of slack, 3 tries, 2 and 5 minutes, 4 s, 16 MiB/s, 1 GiB, a lull of 2 s) and 16 fields of state. In their place are the search, which runs once in a request, and the second connection, with 4 timers and 8 fields, which also serves R128 and R66.

## The guards of earlier fixes

Of the 22 cases for L11, W11, S2 and S9, 21 hold. In `takedown-move` (W11) the host is quiet and never sends `FutureCursor`, so `hosts restore` now changes nothing, and names the `--through` that lets it go on. The same story, with a host that answers as the protocol says, is in `test/regress/homes`, and the refusal in `TestWhatAHostSentDuringItsTakedownIsDroppedAndNothingLater`.

## What a model-run review found

Each was staged on whole nodes, in `test/regress/repair`.

| Find | Before | Fix |
|---|---|---|
| One commit with a rev from the future, in a dropped backlog whose last event the host had erased | The glance took it for a new stream, and the backlog was relayed | Both of a commit's dates must be new, and not in the future |
| A host that replays its oldest events at any cursor | "Dropped through seq 21", and all of it was relayed | The seq is tried first, and the command changes nothing. Skipping such events was rejected, since only dates tell them from a reset |
| A busy host that takes a second for each question | The search used its 20 s, and never listened for a live event | 5 s are kept for that |
| One subscription, and the last event erased | Repaired after 167 s | 106 s: any refusal counts while the stream stands still, and a connection that was long refused has no 90 s for a slow replay |
| One subscription, and the last event outdated | 242 s, since each replacement waited anew | 110 to 116 s, likewise, and with 50 s in place of 60 |
| The same, slow to notice a hang-up, or hanging up on the second after its upgrade | Not within ten minutes, or 90 s: each new connection asked for the last event, and was in doubt again | The successor's cursor is dialled until it opens, or once more |
| A dial that failed counted as "not called future" | A seq one beyond the newest, in the search's own test | It counts for nothing |

Wrong guesses: that a successor could be adopted after its position had moved, that an import reads hosts before their takedowns, and that starting repair's trial anew on a late connection would save time. It saved none, because the sweep waits too.

`takedown-move` stays refused. To go on at the highest seq that a quiet host has shown would let a pause relay a backlog. `TestAHostThatDoesNotShowItsEndCanBeRestored` follows the error's advice, for a quiet host and an offline one.
