# What consumers are owed

## Problem

Five cases left a consumer without something, and without a word: a redaction that was reversed, an account that returned after it was announced as deleted,
a chain that began behind refused commits, a new key or host that nobody announced, and the records of the commit at which a resync starts.

## One rule

An account *owes* a `#sync` or an `#identity`. It pays with its next commit, or else at the end of its check. The flag for held accounts was already the first half of this.
A commit that pays becomes the `#sync` itself, so nothing is fetched.

| Option for `#identity` | Verdict |
|---|---|
| Send one at every change in the directory | No state, but it doubles every announced change |
| Owe one, which the host's own settles | Chosen. Lookups show a change before the feed does, so there is still a harmless second one now and then |

## A chain that begins behind a refusal

The old host's commits cannot be verified, since the relay may never have known the old key, and their refusal comes up to 30 s after the new host's first commit.

| Option | Verdict |
|---|---|
| Any refusal before the first commit | A stranger could have every quiet account resynced |
| Any first commit whose `since` is later than its host was added | It needs no state, but resyncs accounts that had no fault |
| A refused rev under 72 hours old, at or below the first commit's `since` | Chosen. The two can come in either order. A stranger can cause one `#sync`, for an account whose consumers do lack a recent commit |

The stricter checker found two more ways in. Ingest dropped the old host's commits as replays once the new host's was relayed (8 commits in a run with 255 moves and two pauses).
With `flow`, first commits were parked for a dispute and dropped at the move (3 in `directory-flow`).

## The records of the commit that becomes a `#sync`

| Option | Verdict |
|---|---|
| Send the commit as well | It breaks the chain on the whole feed |
| A seq that only the records feed has | The whole feed gets holes |
| Store the commit, and have each feed render it differently | Segments and every cache would need a flag |
| Two more fields in the `#sync` frame | Chosen. Lexicons allow unknown fields, and indigo's decoder skips them |

The order record says that a stored commit goes out as a `#sync`, as it already says which `since` to fill in. An earlier entry rejected that because every reader would open a CAR. Only this one event's does.
The sequencer then needs no signed block from repair, so the query for the first parked commit and the reading of it are gone.

A record that the host left out is fetched before the commit is stored, since a replay must give the same bytes. Copies of one record were capped at 128 KiB for fear of amplification. The cap is now 2 MB, and the host pays for the copies in the queue.

## Exports and imports

A download stays on its node when the host moves. A lease would be lost with the leader, just when hosts move. So each fetch reports its bytes every second, and of two the one that is further on wins.

Bulk work at the leader runs one step at a time and rests four times as long as the step took, in place of three fixed rates.
One run each, on a busy machine, of three 2-core nodes that import 15 million accounts under 3,000 commits/s:

| | p50 | Worst-10-s p99 |
|---|---|---|
| a2066bc | 146 ms | 438 ms |
| With the rest, and parsing through the work gate | 42 ms | 293 ms |

The reported 11 s did not appear, and neither did 39 s for a restart into an outage with `flow`. One cause of the latter was found: an event that had begun to wait went on only when its own lookup failed, and a host gets 100 of those a second.
With one host, 4,000 accounts and a directory with no feed that answers 503, catching up took 3.8 s and now takes 2.2. A directory that hangs still costs the 10 s that a restarted relay waits for its changes.

## The checker's rule for moves

The first version took one late event on any host as proof that the relay was behind, and let a `#sync` excuse the new host's commits. A review by another model passed doctored records through both holes.
