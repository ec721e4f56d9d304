# feeds/06: a brief visit does not keep a quiet cursor

**Found by** a model-run check of the feeds.

**How it showed.** A consumer that came for a second every 10 s got `CursorTooOld`, though it had missed nothing.

**Cause.** Only the spans of those connected at a tick were reported.

**Fix.** A consumer that leaves hands its span to the next report, and one that fails keeps it.

**Test.** `TestAQuietCursorOutlastsTheWindowThroughBriefVisits`. `TestAnExpiredCursorGoesOnIfItsFilterHasMissedNothing` waited for an expiry by visits with one filter, which now rightly keep that cursor valid, so it uses a new filter for each.

**Cost.** Up to 65,536 spans in memory between reports.

**Its check** found a new bug in the fix. Twenty brief visits with cursors off the clock pushed an absent consumer's span out of its filter's 16, and 105,000 emptied the table. Visits now have a call of their own, from version 7 on, and the leader takes only those that lengthen a span or fit in half the room (`TestVisitsPushNoOtherConsumersQuietCursorOut`). A flood of visits can still keep a new visitor's span out, which gets its cursor refused.
