# outside/04: a slow second at the directory costs an hour of latency

**Found by** a model-run check, in `finds-0.8/outside`. It is open.

**How it showed.** A sound directory numbered an operation 1.4 s late, just as a poll arrived. The relay warned of a cut page, and its p99 rose from 0.84 s to between 2.4 and 2.9 s.

**Cause.** `showsMissed` in `internal/outside/directory/room` excuses an old date only if the stream had shown a newer seq before the page was asked for. A page can be first.

**Left to try.** Hold the verdict for a second, and drop it if the stream shows those seqs meanwhile. Excusing every page that the stream has reached would let a stream that hangs excuse a real cut.
