# outside/01, ops/04: one lookup closes nginx to everyone

**Found by** a model-run check, in `finds-0.8/outside` and `ops`.

**How it showed.** After one 503 `RecordsOwed`, nginx answered 502 to everyone, for as long as the app tried again.

**Cause.** nginx counts whatever `proxy_next_upstream` lists as a failure of that server, and every edge gave the same 503.

**Fix.** `max_fails=0`. Taking `http_503` out of the list would have left the same hole for a request that times out on every edge, and ended the passing on of requests at an edge that stops.

**Test.** `TestNoRequestTakesAnEdgeOutOfNginx`, with three edges of which one dies. Both cases hold.

**Cost.** A machine that is off costs each request that tries it a second.
