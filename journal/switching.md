# Taking over another relay's consumers

## The problem

A relay that takes over a name gets the old relay's cursors. With `--first-seq` they lie inside a jump, which was always an error, and stock clients retry a refused cursor for ever.
So consumers that the operator does not control could not be moved at all. This showed when the steps of `docs/switching.md` were written down.

## Options

| Option | For | Against |
|---|---|---|
| Stop the old relay at seq H, and start with `--first-seq` H+1 | No new code, and few repeats | Strands every consumer that is one event behind. `tap` came back with a cursor two below its newest, since it saves once a second |
| Let `--expired-cursor=continue` cross any jump | One rule | After a restore the consumer has seen events that were undone, which is not what that flag was chosen for |
| Let it cross only a jump that starts at seq 0 (chosen) | The relay has undone nothing, so such a cursor is merely older than its window | The consumer replays all since the import |
| Translate old seqs, by reading the old relay's feed | Few repeats | The two orders differ across accounts, so it needs a table and still a margin. Not built |

Time cursors need no translation, but have a race: the new relay can stamp an event before the old pipeline does, and a consumer that changes over between the two misses it.
Stopping the new relay for longer than the old pipeline's delay closes that, since all that it reads afterwards is stamped later than any old cursor.

## The trial

It ran by hand at b992d6e, on two cores of a machine with a load average of 52, in a network namespace with loopback only: three reference PDSes, the reference directory, nginx 1.22.1, and indigo's relay and `tap` at af2fec94f34c.

**indigo's relay would not read a PDS on loopback.** Its check of a new host refuses private addresses, also for an admin and for `localhost`, and it has no setting for that.
So the real one showed only the password, domain bans, empty lists and `--sibling-relays`. The shapes of its hosts and takedowns are taken from its source.
A second Driftwood stood in for it and for Jetstream, with a banned host, a limit and a takedown.

| Consumer, through nginx | Posts due | Missed | Repeated | Not due |
|---|---|---|---|---|
| `tap --full-network` | 374 | 0, and it fetched none | 0 | 0 |
| `@skyware/jetstream` | 374 | 0 | 130 | 0 |

`tap` reported each account that had never written as `active`, with 0 records and its rev. Through the guide's nginx configuration, both feeds took a URL of 480 kB, a quiet stream lasted 75 s,
a forged `X-Forwarded-For` was not believed, and another relay refused the address as a relay.

## What was wrong at first

- An import right after the start failed, because its 20 attempts had no pause between them.
- The short example of the records feed stopped for good once a dial failed. Node.js 22 then reports an error and no close.
- `tap` was expected to hide `OutdatedCursor`. It logs it, from the close frame's reason.

## indigo's limit of 0

indigo's 0 admits nobody, and ours lifts the limit. Changing ours would make every script that lifts a limit hold all new accounts. Mapping 0 to 1 would admit one account of each imported host.
So there is a new value, -1, and a 0 becomes that only when it is known to be indigo's: by the `Via` header of a forwarded request, or by a field that only its listing has.
