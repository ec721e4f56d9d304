# feeds/06: a brief visit does not keep a quiet cursor

**Found by** a model-run check of the feeds.

**How it showed.** A consumer that came for a second every 10 s got `CursorTooOld`, though it had missed nothing.

**Cause.** Only the spans of those connected at a tick were reported.

**Fix.** A consumer that leaves hands its span to the next report, and one that fails keeps it.

**Test.** `TestAQuietCursorOutlastsTheWindowThroughBriefVisits`. `TestAnExpiredCursorGoesOnIfItsFilterHasMissedNothing` waited for an expiry by visits with one filter, which now rightly keep that cursor valid, so it uses a new filter for each.

**Cost.** Up to 65,536 spans in memory between reports.
