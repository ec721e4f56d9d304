# store/02: a lost zone filled the other two

**Found by** a model-run check of the stores. With stores 63% full, the feed stopped as the window turned over, or within seconds of a redaction.

**Cause.** Each new or replaced segment got three copies, also in two zones, which are sized for one window each.

**Fix.** A copy in the zone of another, while the rest lie in two zones, is a *twin*. A store in its last quarter gets none. A full one gives its twins up, but only while the other copies are whole and served, and after those have been read. To make no twins at all was the other way, but it would take the third copy from clusters that have the room.

**Cost.** With two zones and stores over three quarters full, segments have two copies, and the status counts them as short.

**Tests.** `plan/twins_test.go`.
