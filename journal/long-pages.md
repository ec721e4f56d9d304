# Pages of the change feed that the relay cannot read whole (public/05)

**Problem.** A page of `/export` over 16 MiB was refused, and asked for again without end, so the feed halted. The directory limits an operation in CBOR and serves it as JSON, where a control character takes six bytes. So any stranger could make such a page with some 850 operations.

| Option | Verdict |
|---|---|
| A smaller `count` after a refusal | Older directories ignore `count` |
| A higher limit | It moves the bound, and a slow link still cannot get the page within the request's time |
| Take the whole lines that were read, and go on from the last | Chosen. It covers bytes, lines and a broken read alike |

**What that needs to stay safe.**

- A page that the relay has cut says nothing of where the feed ends, so it never ends a round trip, not even by reaching a ceiling. Without that rule, a read that broke just after the repeated first line looked like "no news", and would have let an old host through.
- A feed that pages by time cannot be asked for the middle of a millisecond. The last millisecond of a cut page is dropped, and read again.
- A broken read counts as a failure after its lines are taken. A first idea counted it as progress, but a server that always hangs at the end of its answers would then have kept the feed from its stand-in.
- The first version let the import take a cut page for the feed's end. Its pages overlap where seqs have gaps, and one that was cut inside the overlap had nothing new: 6,000 of 20,000 operations were reported as all. A model-run check found it. Such a page is now an error, and the import goes on from its cursor.

**Tests.** `page_test.go` has both kinds of paging. The case of the find holds.

# Cursors that stock clients send (public/03, public/08)

An empty `cursor` is now none on every feed.

A client of the first JSON version that resumes up to a minute before its quiet filter's last message gets the notice `OutdatedCursor`, and goes on from the oldest event. The first attempt gave that to every records feed, and two tests of P5 failed: they demand the error for a cursor just before the last expired op. Clients of the second version resume at an exact seq, and an unfiltered stream is quiet only on an idle relay. So both keep the error, and those tests stand unchanged.
