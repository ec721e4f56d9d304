# N06: a host that is slow to begin its replay was cut off just before it did

**Found by** a model-run check of the fixes for [L10](bug-L10-late-host.md) and S2, which caused it.

**How it showed.** A host took 20 or 40 s to send its first event. Repair, or `requestCrawl`, replaced each connection before that, and its commits became a `#sync`.

**Cause.** A connection that had brought nothing at all got only 15 s, or 30 s if it owed our last event, though that missing event shows that the replay has not begun.

**Fix.** One that owes that event gets 90 s, and any other is kept for 25 s. `requestCrawl` replaces neither before 90 s.

**Cost.** A host that never repeats an event has its gaps mended after 90 s of silence. One that is slower still loses commits as before.

**Tests.** `TestCatchUp`, `TestAConnectionIsNotReplacedJustBeforeItsFirstEvent`.
