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

The module proxy refused the Go client, npm had no `@bsky/jetstream`, and conda-forge had no `atproto`, so none of the three was run. `@atproto/ws-client` with their rule for resuming reads through a failover, and gets what Jetstream gave for the sample.
Once, 418 messages of all four kinds from the reference PDS were checked against Jetstream's lexicon with `@atproto/lexicon`, and all were valid.
