# The end of a busy directory's feed

## The problem

Since [chains/15](bugs/bug-chains-15-shorter-pages.md), only an answer with no news ends a round trip. A busy feed has news in every answer, and the public directory allows 1.67 requests a second. Events waited up to 8 s, and `scenarios/migrations.yaml` failed. To keep 2 s, a round trip may take little more than two requests.

## The proof

The reference directory (did-method-plc at 0a286ed, `routes.ts` and `db/index.ts`) takes a date for `after` as well as a seq. By date it shows every operation, even one that has no seq yet.

Suppose that it has nothing after the date D when it is asked at our time T. An operation that is dated after D then did not exist at T, so its seq is above all that did. Once the feed has been read up to such an operation, everything from before T has been read. D is only a label. If it is guessed too low the answer has entries, and if too high the wait is longer.

So a busy round trip asks for that ceiling, waits up to 300 ms, and reads one page. An empty answer counts only after the directory has given a known operation by date. Where it does not, the ceiling is a seq, guessed from the rate.

## Options

| Option | Outcome |
|---|---|
| Ceilings by seq alone | Kept as the fallback. A count of random arrivals is hard to guess: see the last row below |
| The stream's `FutureCursor` | Not built. It proves a ceiling too, but takes several dials a second, and the source does not show whether those count against the limit |
| Operations from the stream, and polls only as proof | Not built. A restore must still be ruled out by a page, so it saves no request |
| A page shorter than `count` | True of the reference, but that is chains/15 |
| Pacing by a ledger of debts | Early polls and backlogs emptied the bucket unseen, after which no page came without news: 49 s. The gap now goes by the bucket itself |
| Bursts of 60, 45 and 30, at 1.45, 1.5 and 1.55 a second | With 30 the bucket ran dry (2.9 s). 45 gained about 0.05 s over 60 |
| A wait before each page up to the ceiling | With pages of 2 to 21 entries the reader fell 8 s behind. There is none after the third |

## What it gives

The p99 of an event's wait, in seconds, over ten minutes of virtual time with one seed. No five minutes had over 490 requests.

| Operations a second | 0.2 | 1 | 3 | 5 | 10 | 20 | 50 | 200 |
|---|---|---|---|---|---|---|---|---|
| 100 ms away, before | 1.0 | 1.6 | **2.4** | | **8.3** | | **6.4** | **5.4** |
| 20 ms | 0.8 | 1.2 | 1.4 | 1.4 | 1.7 | 1.6 | 1.5 | 1.5 |
| 100 ms | 1.0 | 1.4 | 1.7 | **2.2** | 1.8 | 1.7 | 1.6 | 1.6 |
| 250 ms | 1.3 | 1.8 | **2.4** | **2.3** | **2.1** | 1.9 | 1.9 | 1.9 |
| 100 ms, no dates | 1.0 | 1.4 | 1.7 | **2.7** | **4.1** | **3.6** | **2.2** | 1.8 |

Around five a second, a second page often has news, and a ceiling is often not yet passed. That was busy-directory, until this proof became the fallback of [one poll](one-poll.md). Still taken on trust: a page has room for two entries, and the server that answers a look ahead does not trail the one that answers pages.

## What its checks found

Model-run checks on real processes. Each has a test in `directory/ahead_test.go`.

| Find | Mend |
|---|---|
| Each process began with a whole burst, so three restarts passed the limit and stopped the feed for 46 s | The stored cursor says when the burst is whole again. A new leader keeps three requests, and does not hurry while few are left |
| In a feed without seqs, a move that showed late was passed: 18 of 120 old hosts' commits went out | The fence opens only up to the page that read back, and the next reads back as far |
| If such a feed's pages all had under ten entries, one of repeats counted as its end for good, as in 1879d136 (tested in `end_test.go`) | It counts only if the server has given a longer one. That a page of under ten repeats was then not cut just at our place is still taken on trust |
| One slow page of such a feed put every ceiling 10 s ahead | A ceiling that five pages do not reach resets the guess |
| Dates that hung held the feed for 16 s at a time | They get 400 ms, or three pages' time, and then a long rest |
| A gap of a million seqs held it for over a minute | One page can make seqs seem only four times sparser |

The p99 at ten a second, with no dates and an import, was 6.1 s, so that test's limit went from 10 s to 8, and not to the 6 that was first guessed.
