# Checks of the changes to accounts and streams

Model-run checks of [resuming a stream](resuming-a-stream.md), [only heads count](only-heads-count.md), and the mends of stranded commits, withheld statuses, imports and removed operations. Whoever ran them had not written the changes.

## Method

Each diff was read, and what it seemed to overlook was staged. Beside that, seeded scripts ran against whole nodes, about a hundred at a time, each with hosts of its own. The judge knew only what the hosts had done and what consumers got. The same scripts ran against ee316e5b, so that a find could be told from an old limit. They are not in the tree: the finds that were fixed have their own tests.

| Scripts | Steps | Demands |
|---|---|---|
| Streams | A host is wiped, goes back, expires or erases events, or has its backlog dropped. It may never say `FutureCursor`, repeat the cursor's event, take one connection, refuse old cursors, or start slowly | Every commit, no stale status, no dropped commit |
| Moves | Moves among three hosts in three styles, strays, gaps, pauses, lost activations, new keys, late streams, wrong clocks, failing calls | No stray, no false status, the right head and the right copy on the records feed. Where each break comes 18 s after the last step, every valid commit within 15 s |
| Moves on the reference PDS | 24 accounts that move, return, pause and change keys | No stray, no lost commit, no needless `#sync` |

They ran on virtual time with and without `--plc-unlimited`, with no audit log and no change feed, and through crashes, elections, restores and stores that were down. On real processes they ran beside ee316e5b at version 7, and through a rolling upgrade.

| | ee316e5b | After the changes |
|---|---|---|
| Scripts of moves with a stray on the feed, of 960 | 70 | 0 |
| Scripts of streams with a commit missed in silence, of 1,600 | 11 | 1 |
| The same with a `#sync` in a commit's place | 103 | 19 |
| Scripts with a false `deleted` after an unannounced return, of 64 | 9 | 0 |

Strays still go out while a cluster is at version 7. With no change feed they also do after a round trip between two lookups, which is a stated limit: 3 scripts showed that, each with a crash or a restore of the relay.

## Finds

| Find | In ee316e5b | Outcome |
|---|---|---|
| Beyond 1,024 unknown accounts of a host, an account's chain began in the middle with no `#sync` | Yes | Fixed: the host is read again |
| Calls that trail the stream by 25 s counted as a rewind | No | Fixed |
| A host was never read again if it refuses old cursors, takes one connection, and is slow to let go | No | Fixed |
| A reset whose overlap was erased was missed in silence | No | Fixed, but for a host that takes one connection |
| A stray by a fast clock went out as a `#sync` when its stream was read again, and the copy was wrong | No | Fixed |
| A stray that shares its rev with the true head went out after a return | Not compared | Fixed |
| Random cuts of connections passed for an event that cannot be replayed: 2 of 360 hosts lost commits | No, by reading | Fixed: 0 of 360 |
| A live account was hidden though its host called it active | No, by reading | Fixed |
| A moved account's short pause is not told, and its takedown or deletion is 30 s late, until two of its commits are confirmed. That can be for ever | No | A stated rule |
| With no audit log, a stray from before the first lookup goes out if it is dated ahead, or if the host's calls fail for 90 s (AC5) | Yes, as AC5 | Fixed where the date is ahead of the time. Open as "an unrecorded absence" for failing calls, and for a clock that is no faster than its stream is late |
| After a round trip while the first host was down, a pause and a resumption, with no change feed, a post waits 100 s | No | Open. Nothing is lost |

## Seen, and left

- An `#account` or `#identity` is known again only by its account and status. So a new stream that has the same notice at the cursor is taken for the old one.
- A host that goes back to within a dropped backlog has that backlog relayed, as in ee316e5b.
- Of 5,000 accounts that moved to one host whose calls take 50 ms, 466 and 483 in two runs waited 15 to 25 s.
- Where a stray lies above the named head, `desynchronized` came later than the two minutes that the manual gives: not within 200 s.
- Each account beyond the bound of unknown ones sets its host back once: 28 and 31 more dials for 30.
- A deletion just after a move, by a clock that is 20 s slow, hides the account only after an hour.

## What held

Stranded commits showed no fault. Neither did 4,000 new accounts that moved during their first lookups, nor audit logs that a cache kept stale for 30 minutes while they were read again. On the reference PDS no commit was lost, and no stray went out.

A head that waits for no poll of the directory let no late commit out. 6,000 accounts moved again or changed keys during their checks, and the former host or key wrote just afterwards. A directory that goes back, and `--directory-outage=flow`, were only read for that change.

Of 44 earlier cases of accounts, chains and streams, on real processes, 43 hold. The other is known/06, whose `#sync` is now the rule.

## Replaced tests

Those that were read demand as much as before, but for the outcomes that were changed on purpose. `TestRecordsFollowEachSync` now has its short pause before its move, since one after it is no longer told. The simulation's new excuse `cutOff` takes the relay's own findings as the heads that a host has named, so it cannot see a relay that asks too late.

## Not checked

Accounts with a `did:web`, beyond the earlier cases; stranded commits through a redaction; a dropped backlog through a restore; and the share of heads that a sweep asks of a large host.
