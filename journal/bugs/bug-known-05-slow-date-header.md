# known/05 (V18): a slow `Date` header let an old host through

**Found by** a model-run check of the known bugs.

**How it showed.** The directory's stream was 600 ms late, and its proxy's clock 500 ms slow. 17 of 20 commits that old hosts wrote after their accounts had moved were delivered.

**Cause.** A streamed operation opened the fence if its date was after the event, by a clock that was read from `Date` headers. Nothing shows that one clock writes both.

**Fix.** Only a poll that began after the event opens the fence. The stream then had no use, so it is no longer followed, and the bounds on the directory's clock are gone with it. Checking polled operations against those bounds was rejected: it narrows the error that goes unseen, and does not end it.

One question is still put to the stream. If polls have lacked our place for 5 s, its `FutureCursor` spares a quiet, restored directory the wait for its next operation, as it did before.

**Elsewhere.** `Date` also places a new relay's start in the feed, with an hour's margin, and helps to prove the time. Neither opens the fence.

**Cost.** The feed waits while `/export` refuses, even if the stream works. Events always wait for a poll, where a busy stream served them within 250 ms. `--directory-mirror` gets at most 60 of the public directory's pages in five minutes, where it got up to 285.

**Tests.** `TestNoStreamedOperationEndsARoundTrip` fails without the fix. It replaces two tests that demanded that the stream carry the feed through a 429.
