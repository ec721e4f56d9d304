# feeds/04: one slow client keeps out long URLs

**Found by** a model-run check of the feeds.

**How it showed.** Beside 200 slow requests, 27 of 30 consumers with 200 DIDs in their URL were cut with no answer.

**Cause.** The places for large requests went in order of arrival, and a holder kept one by sending slowly.

**Fix.** The port takes them by address, with [the rule of feeds/02](bug-feeds-02-one-client-holds-up-filters.md).

**Test.** `TestOneAddressWithSlowLongRequestsKeepsNoOtherOut`.

**Cost.** None measured.

**The case `SlowRequestsKeepOutLongFilters` still shows**, since its slow client and its honest ones have one address. Before a request is whole, nothing else tells two clients apart, and a rule by size or speed is met by a client that copies the honest one's. The test above has the same load from a second address. Behind a balancer that hides addresses and does not buffer requests, all clients are still one.
