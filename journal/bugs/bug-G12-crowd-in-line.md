# G12: consumers with large filters still kept each other out

**Found by** a model-run check of the fix for [E2](bug-E2-crowd-of-large-filters.md).

**How it showed.** Of 300 consumers with 10,000 DIDs each, on links of 1 Mbit/s, 28 got in and then none. Some got a bare 400.

**Cause.** A request's 10 s ran while it waited in line. Once the line was 7 s long, each reached the front too late to end.

**Fix.** The wait is added to its deadline. One that has waited 10 s is closed, without the 400 that the server gave to its first part. In the case about 3.3 a second now get in, which is what the places allow.

**Cost.** A large request may hold its connection for 20 s.

**Test.** `TestTheWaitInLineIsNotTakenFromARequestsTime` (api/port).
