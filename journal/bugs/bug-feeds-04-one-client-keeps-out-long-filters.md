# feeds/04: one slow client keeps out long URLs

**Found by** a model-run check of the feeds.

**How it showed.** Beside 200 slow requests, 27 of 30 consumers with 200 DIDs in their URL were cut with no answer.

**Cause.** The places for large requests went in order of arrival, and a holder kept one by sending slowly.

**Fix.** The port takes them by address, with [the rule of feeds/02](bug-feeds-02-one-client-holds-up-filters.md).

**Test.** `TestOneAddressWithSlowLongRequestsKeepsNoOtherOut`.

**Cost.** None measured.

**It is fixed only in part, and its case still shows,** since the slow client and the honest ones have one address there. Its check saw the case hold with a second address, and fail again with the slow requests spread over 16. The first claim, that nothing but an address can tell clients apart, was wrong: charging for the bytes sent would. That has not been tried. It must still let an honest crowd of large requests queue, and not cut them. `TestManyAddressesWithSlowLongRequestsKeepNoOtherOut` is expected to fail.
