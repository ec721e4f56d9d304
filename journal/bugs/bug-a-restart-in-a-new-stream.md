# A `#sync` overtakes the reading of a new stream if its reader restarts

**Found by** a model-run test of the third fix of [t-core/10](bug-t-core-10-no-event-at-the-cursor.md). It is open.

**How it showed.** A host went back to a backup, and the relay began to read its new stream from the start, which took 75 s. It was restarted after 6 s, and three commits that the host still had became a `#sync`.

**Cause.** That resyncs must wait until the reading is back at its old place is known only to the reader (`ingest/retracing.go`).

**Fix.** None was tried, for want of time. That place would have to be stored with the host's landmarks.

**Test.** `TestNoSyncOvertakesTheReadingOfANewStreamAfterARestart` is expected to fail.
