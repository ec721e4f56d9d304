# A first lookup reads the audit log (AC5)

## The problem

The directory's changes to an account with no row are dropped, and an operation does not name the host before it. So an account could leave a host and return before its first lookup, and a commit that the host had made meanwhile went out.
`TestAStrayCommitIsRefusedThoughItsAccountWasNeverLookedUp` showed that on a whole node, a second after the return and three hours after it.

[The earlier entry](unseen-moves.md) held that a mend needs "an audit log for each first lookup", and took that for a second request. It is none: the log's last entry is the document.

| Option | Outcome |
|---|---|
| A row for each change | Not built. Anyone could grow the state for good |
| Remember a hash of each DID that had an operation, and read the log only for those | Not built. A host may replay events of any age, so no span is long enough. Events from before the relay's start would need a second rule, and a second request |
| `/DID/log/last` in place of the document | Not built. It dates nothing, and does not name the host before |
| `/DID/log/audit` in place of the document | Chosen. One request, as before, no new table, and it reaches back to the account's beginning. By its source, the directory answers either with one query by DID |

## The rule

A first lookup brings the account's *past*: the hosts and keys that it has left, its first departure, and since when its host has been named. If that host is among them, the row begins as one that has just returned, and [the usual rules](told-and-seen.md) judge its commits. Otherwise a later return is seen.

| Case | Requests | The past |
|---|---|---|
| The feed has had nothing on it for an hour or two | 1, as before | The log's |
| The feed's recent word is its first operation | 0, as before | None |
| That word is a later operation | 1, and 0 before | The log's |
| The log lacks that operation, as a cached one may, or there is no log | 1 or 2 | Any host, from the log's end to that operation |
| The request for the log fails, and that for the document does not | 2 | Any host, undated |
| A directory has had no log for eight accounts, and never one | 1, and one more in 10 s | None |

"Any host" is the safe error: the first commits wait for the host's head.

**The mirror** had the same hole, though it was the advice: its import dropped all moves. It now keeps the trail. It has no dates, so an account that it shows to have returned is *untraced*, and gets a first lookup after all. So does one whose row the feed makes, or shows, with a later operation before the import has ended.

**The oracle** no longer excuses a stray for want of a row. The simulated directory now serves audit logs, as the public one does, and marks later operations with `prev`.

`TestALookupCorrectsAStaleIdentityThatTheAuditLogHasLeftBehind` needed a stale first answer beside a fresh log. Its log is now stale too at first.

## What it costs

`make bench` (20,000 accounts, frames of 5.0 KB, a relay on 8 cores of a quiet 32-core EPYC), three alternating runs. The simulator's logs have one operation each, and real ones are longer.

| | Lookups | Drain, µs a commit | Live p99, ms |
|---|---|---|---|
| a601fd19 | 21,029, 20,924, 21,096 | 96.6, 83.9, 90.7 | 19.1, 19.1, 18.8 |
| 6c92f0d8 | 20,819, 20,767, 20,759 | 81.0, 82.4, 96.0 | 19.0, 18.8, 18.1 |

Of the seeds from 15,000,001 to 15,003,000, one failed. It has no move, and failed before this too.

## What is left: two histories that look the same

| One | The other | The relay |
|---|---|---|
| A `did:web` named A, B and A before its first lookup, and A sends a commit from between | It always named A | Relays it. Nothing records a site's past. Holding it for the host's head would delay each such account, and fail all the same if the host kept the commit |
| The same at a directory that serves no audit logs, over an hour before the lookup | The same | The same. With a change feed the relay could have remembered it, at the price of the second option above |

By reading, an import that pages by time passes over overruled operations, so a mirror misses a visit that was overruled before it began.
