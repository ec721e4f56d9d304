# E2: consumers with large filters kept each other out for good

**Found by** a model-run check of the feeds at afaf386, as a lead: 11 of 60 such requests got no answer.

**How it showed.** 100 consumers, each with 10,000 DIDs in its URL, connected together at 500 kB/s each, as after the loss of an edge, and retried after 200 ms. In 24 s and 4,268 tries, none got in.

**Cause.** When all requests together had sent too much, the port closed the largest. That is the one nearest its end, and each retry then pushed out the next.

**Fix.** A request of over 8 KiB is read on only once it has room for the largest there can be, of which there are 4 to 12. They wait in line. One that stalls for 1 s while another waits is closed. All 100 now get in at their first try, within 3 s.

**Cost.** Strangers who stall can delay a request of over 8 KiB, where before they could have it closed. 1,000 that send empty header fields take a node of 512 MiB to 369 MiB.

**Test.** `TestACrowdOfLargeRequestsAllGetIn` (api/port), seen to fail without the fix.
