# Events that the directory does not bear out are set aside (X3, S2, K24)

## The problem

Such an event waited in memory and held its host's cursor. Each wait needed an end, and each end was a loss.

| Wait | What its end did |
|---|---|
| 30 s of answers against it, or 10 s under a new reader | Refused it. A new host that wrote earlier than that lost its commits (X3) |
| 2 minutes for a `did:web` site | The same |
| A quarter of its host's buffer, in an outage | Dropped the rest |
| None, for a DID that gets no answer | 32 MiB paused the host for good (S2). Giving up had lost commits (N01) |

The leader also remembered refused accounts for an hour, in memory, only to have them resynced.

## Options

| Option | Outcome |
|---|---|
| Set the host's cursor back when the answer changes | Not built. It is the least code, and keeps the order by itself. But every account of the host waits for the replay, and any user of a large host could cause that by moving away and back |
| Store the frames, as parked commits are | Not built. They are unverified, so strangers could fill the stores, and an erasure would have to find them |
| The state decides what is due, and holds later claims back | Not built. A busy account's range never closes, and a claim that the state has no room for is lost after its cursor has moved |
| Ingest decides, the state only records, and a second connection reads | Chosen |

A row is one range of seqs for a host and a DID. It changes in the batch that moves the cursor, so a new reader gets exactly what the last one had passed.
The frames stay in memory for 30 s more. That spares an ordinary lag of the directory any second connection, which some hosts refuse.
While a range is due, the account's later events wait behind it, and so does repair's barrier. Otherwise a check could end a return before the commits of the absence were parked.

Of a range that was another host's, only commits go out, and a `#sync` if the account has not returned. An old host always says `deactivated` and often `deleted`, and repeating that after a return would have consumers purge the account. A refusal has the host asked instead.

## What went wrong on the way

- A second refusal for the key was final, to keep a long run of forgeries from being read for ever. A new reader then lost commits that were early under a new key. It is now final only while the rest of the range is still due.
- A commit that verified with the old key cleared the range, even if it was older. The loss oracle found that in about one seed of 700. Revs are compared now.
- An event that was read again was taken for a repeat if its own refusal was still in line behind a slow one. The oracle found that too, in a burst that had been shed.
- Repair skipped its barrier once the cursor had passed, which no longer means that an event is judged.
- The recording of reference hosts has a commit whose key the directory lists afterwards. Its test waited out the refusal so as not to make it valid. It now demands that commit.

## What is left

- **In flight at a move or a new key, with no return.** In one history the old host sends a commit and the move is published before the commit has a seq. In the other it sends the same bytes after the move, with an earlier rev. The relay reads the same frame at the same moment in both, so it refuses ([K24](bugs/bug-K24-commit-in-flight.md)).
- **A stray that a host vouches for (X6).** In one history a host with a slow clock sends a `#sync` after the return. In the other it sent that during the absence, and its stream was late. Only the host can tell them apart.
- A commit that the sequencer refuses is set aside from its receipt. A receipt that is repeated after an election has no verdicts, so that commit becomes a `#sync`, as before. Having the state write the row was rejected: ingest would learn of it late, perhaps after the return had ended.
- Seqs of an earlier epoch are not read again, since they may be other events' by then, or belong to a dropped backlog.

## Size

It removed `sequencer/awaited` and its loop (180 lines), four waits and the trimming of an account, and one refusal. It added about 700 lines, 470 of them in `triage`, with one pause for probes and one for readings. So it is more code, and fewer deadlines after which something is lost: only the host's own window.

**Tests.** `triage/aside_test.go`, `TestWhatIsSetAsideReachesTheHostsNextReader`, and on whole nodes `TestCommitsFromLongBeforeAMoveAreReadAgain`, `TestACommitFromJustBeforeAnAccountLeftGoesOutAfterItsReturn`, `TestAStrayCommitThatWasSetAsideNeverGoesOut` and `TestAnAccountsFirstCommitsGoOutThoughItsRecordIsMinutesLate`.
Of the 33 cases of W7, L12, S2, S9 and H4, all hold but `Caveat8`, which [asks for something wrong](bugs/bug-K119-stray-commit.md).

## Details that left the manual

An event waits for a lookup if its account is new or a `did:web`, or if its host or signature does not match. A `did:web`'s last host may still say that it is inactive once its document is gone.

If the answer is against an event, or none comes, the event is *set aside*: the relay notes its place in the host's stream, and goes on with other accounts. After 30 s of such answers it counts as refused. The relay keeps asking, at least once a minute. If the directory bears the event out within 72 hours, it is read again on a second connection, and goes out in its turn.

A `#sync` stands in for it if the host does not replay it there within a minute, or has had a break in its stream since. A host can have events of 1,024 accounts set aside. Beyond that a refusal is final, and events that get no answer from the PLC directory pause their host.

## A model-run review

Four bugs lay where this meets [the account machine](told-and-seen.md#a-model-run-review). The tests are in `test/regress/repair/strays_test.go`, and the last is a story of the oracle.

| Find | Mend |
|---|---|
| What a new host wrote and then dropped, up to 72 hours before a move, was read again and went out. Before, it had been refused after 30 s | A batch names its early claims, which wait for the host's head as after a return. No date counts against them |
| Four failed dials, in 7 s, gave the commits up. R128's proxy refuses for 45 s | A minute |
| While the host's stream was down, a range that was due held repair's barrier for good, so nobody was told | A stream that is down needs no barrier, and a due range expires too |
| An event that was read again was dropped as a twin of an old one that the host had repeated behind it | Twins go by seq, not by position |

A host that takes only one subscription still gets a `#sync`. Setting its cursor back instead was rejected: that would also bring the `deleted` that it sent during an absence.
