# One poll ends a round trip

## The problem

With default flags, at a directory that is 100 ms away and has five operations a second, the p99 was 2.1 s with no fault. Since [chains/15](bugs/bug-chains-15-shorter-pages.md) only an answer with no news ended a round trip, so a busy one took [two requests or more](ceilings-by-date.md), of the 1.67 a second that are allowed. Nearly all our figures hid that, since the simulated directory was on loopback and had no operations of its own. It has both now.

A cut page has the same bytes as the feed's end, so one request proves nothing without an assumption. The one that is made: a directory that has just served a long page does not cut the next one short. With 500 requests in five minutes, the least p99 of any proof is 0.59 s and a round trip.

## Options

| Option | Outcome |
|---|---|
| A probe of 200 old entries every 30 s, good for 45 s, and polls 690 ms apart | The prototype: 0.79 s. A shrunken page could hide moves for 45 s, and from 200 operations a second it fell back |
| Each poll reads back over the last page and one more entry, so that it checks that one | Not built. A cut would show after one poll. But pages would grow until they met any lower limit, so a fall from 1,000 to 30 entries would hide a move even with no burst |
| Each poll reads back over a fixed number | Not built. It only moves the lengths at which a cut does harm, and costs 100 entries a poll |
| A probe beside every tenth poll, good for 9.8 s, and polls 735 ms apart | Chosen. It spends on probes what a p99 of 0.9 s leaves: 449 requests in five minutes. A probe asks for 100 to 1,000 entries, by the feed's rate, and a page of the import serves as one |
| The stream's operations as data | Not built. The stream can only speak against a page, or bring an idle relay's poll forward. So a wrong one cannot halt the feed, or let anything through |

`directory/room` decides, with no I/O. With `--plc-unlimited`, and for a feed without seqs, nothing is assumed.

## What it gives

Real processes on a shared machine, side by side for 270 s: 50 commits/s, the directory 100 ms away (`scenarios/directory/steady.yaml`). ee316e5b ran once, and this program three times. The comparison on a quiet machine was lost, since its script outlasted its time limit in all six runs.

| Operations a second | 0.2 | 5 | 100 |
|---|---|---|---|
| ee316e5b: p50; p99 | 0.53; 0.99 s | 1.09; **2.06 s** | 0.90; 1.60 s |
| Now, in each run | 0.49; 0.84 s | 0.49; 0.84 s | 0.49; 0.84 s |
| Now: the worst 10 s | 0.93 to 1.04 s | 0.86 to 0.91 s | 0.87 to 0.94 s |
| Requests: ee316e5b; now | 401; 412 | 434; 413 | 434; 415 |

The figures include [the calm beat](calm-beat.md). One run of 60 s without it gave 0.84 s too.

| Also | ee316e5b, once | Now |
|---|---|---|
| `failover`: three nodes at 6,000 commits/s, the leader killed twice; worst 10 s | 2.44 s | 1.14, 1.17, 1.08 s |
| `moves`: 300 unannounced ones, whose old hosts write on; events of old hosts | Not run | 0, in three runs |
| The same with `--directory-lag 1s` | | 849 of those went out, and 450 true commits became 300 `#sync`s |
| `steady` with `--directory-lag 1s`: p50; p99 | | 3 ms; 20 ms |

**Where many accounts are new, the p99 is still 0.92 to 1.1 s,** since they wait for a lookup and then for a poll.

## What went wrong on the way

| Find | Mend |
|---|---|
| The burst went from 45 requests to 31, to leave the bucket a refill beside polls and probes. The fallback then took 2.1 s at three operations a second, where it took 1.7 | Its gap grows by 60 ms for each request that is lacking, not 40. Six seeds at 3, 5 and 10 a second gave 1.6 to 1.7, 2.0 to 2.4 and 1.8 s. Before: 1.6 to 1.8, 2.1 to 2.3 and 1.8 |
| A model-run check cut only the newest pages. No probe saw that, and 59 of 60 old hosts were relayed with no warning. With one request in five cut, it lasted 66 s | The stream, and the next page's dates, start the fallback too. The same cases then relayed one old host, and none |
| The first guess of the directory's clock learned from a backlog's dates, and made a sound directory suspect | It learns only from trusted pages, and passes over the highest lead |
| At 200 operations a second, a page that was too long cost a second request. The next poll waited for that, and its page was too long again, for good | A probe is sized for the gap that polls really have |
| The first event after a rest raced its probe, lost, and asked for a ceiling | A page is asked for while a probe is on its way |

The stream misses what was published in the last half round trip, and the dates what was hidden for under 0.3 s. No witness undoes a commit that an old key has signed. A moved account needs no list of its own: its change comes late, and its new host is then asked for its head, as after any move.

## Tests

`TestNoLengthOfAPageEndsARoundTrip` stays for a directory with no long page, with no limit, or with no seqs. Its shrinking case is now the two `TestAShrinkingPage…` and `regress/directory/pages_test.go`. A model-run check by another author found those as strict: each of five mutations failed them. The fallback's bounds on time keep their tests, with a reader that trusts no page.

With [the budget](directory-budget.md) and the calm beat, the relay gained about 1,280 lines and lost 195. The old proof stays, as the fallback.
