# Attempts at K26, K54 and K76

Each was built, run and taken out again.

## K26: a record with no JSON form comes as `{}` with a note

A host sent such a record between two sound ones, and four clients read the records feed of the real program.

| `record` is | `@skyware/jetstream` and `@atcute/jetstream` | A browser, and Bluesky's stream client |
|---|---|---|
| `{}`, as now | Give the event, with its note | The same |
| `null`, or left out | **Drop the event**, as if it had never been | Give it |
| `{"$type": "driftwood.unreadable"}` | Give it | Give it |

The first change makes a silent skip. The second is still an object that is not the record, and breaks consumers that follow the manual's `{}`.

## K54: guesses through a proxy on loopback that is not declared and sets no header

Twelve wrong passwords came from loopback at once, and the operator's 0.1 s later.

| Rule for loopback | The operator | A guesser |
|---|---|---|
| 25 ms after a wrong try, as now | In after 0.2 s | 40 tries a second |
| Locked out like any address | **429** | One in 5 s |
| 5 s after a wrong try | **Not in after 10 s** | One in 5 s |
| The same, but a right password skips the line | In after 3 ms | **No limit**: no answer within 2 ms means wrong |

The two send the same requests, so whatever slows one slows the other.

## K76: a notice in place of the error

| The error for | Failed |
|---|---|
| `cursor=0` once events have expired | Four tests of role/edge, `TestCursorsOutsideTheLog` among them. No request is then left that means "from the oldest event" |
| A cursor at which the relay was down | Three, `TestATimeInsideAJumpGoesOnWithANotice` among them. A consumer that has missed nothing is refused, and stock clients retry a refused cursor for ever |

The manual of afaf386 gives both notices. `--expired-cursor=continue` exists only to ask for one, so nothing was tried there.
