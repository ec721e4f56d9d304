# Jetstream's second version

The wire is from the lexicon and the Go client at 9a30def, and from Python's `atproto` at 568529b.

## What `seq` is

Both clients drop any message whose `seq` is not above the last. Our seq belongs to a commit, so they would keep only its first operation.

| Option | Outcome |
|---|---|
| A counter of operations in the order log | A new format, a second index to seek by, and none for old events |
| seq × 256 + the operation's index | Passes 10^15, where cursors become times, as soon as a seq has 13 digits, which a jump gives |
| `time_us` | Chosen. It already rises strictly by operation, is the same on every node, and is below 2^53. As a cursor it is an inclusive time, which is what the clients expect of a seq |

The price is that an old time cannot be told from an old seq. Jetstream clamps the first and refuses the second, and we refuse both.

## Refusing before the upgrade

The Go client reconnects for ever after an error frame, and stops only at a 400 named `CursorTooOld` or `InvalidRequest`. So the cursor is tried before the upgrade, at the cost of a second seek.

## Left out

- **A dictionary.** Both clients go on uncompressed when they cannot fetch one. Jetstream's is not ours to ship, and one of our own would be a second thing to train and version.
- **Progress for a stream with `kinds`.** Scripts that ask for commits read every payload as one. Without `kinds`, an `#info` carries a `seq`, which Python's client takes as its cursor if its model keeps the field, and Go's ignores.

## What was run

In the tests, `@atproto/ws-client` with the clients' rule for resuming reads through a failover, and gets what Jetstream gave for the sample.
Once, 418 messages of all four kinds from the reference PDS were checked against Jetstream's lexicon with `@atproto/lexicon`, and all were valid.

The Go client at 9a30def was built from its repository, and run against fc6871e: three nodes on loopback, 400 commits/s for 30 s from the simulator, with odd records, resyncs and changes of status.
Five clients read one node through a TCP balancer: with the defaults, without zstd, from an old cursor, with `kinds` and one collection, and with a prefix of collections. That node was killed halfway.

| Killed | Messages, unfiltered | Compared with the whole feed of a survivor |
|---|---|---|
| The leader | 12,777 | The same operations and notices in the same order, each once, but for 9 records with a float |
| A follower | 12,769 | The same |

The operations that a `#sync` carries were only checked for repeats. The client went on without a dictionary, and stopped with our own words at `WithAfterSeq` and at an expired cursor.
Where a record is not UTF-8, the CBOR that it rebuilds does not match the CID.

Python's `atproto` was not run: it imports `libipld`, which neither conda-forge nor Debian had. npm had no `@bsky/jetstream`.

## Records with a float

The Go client refuses the number, yields an error that names the collection and key, and goes on.

| Option | Outcome |
|---|---|
| Leave the operation out, as Jetstream's server does | A silent gap |
| Send `{}` with a note | The client drops the note, so its caller takes an empty record for the true one. Other clients lose a record that they can read |
| Send the number | Kept. It is the only one of the three that tells the caller |
