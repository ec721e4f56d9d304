# M32: after a restore, the sound events of an object whose last ones were given up were called lost

**Found by** a model-run check of the fix of [N310](bug-N310-orphan-with-a-hole.md).

**How it showed.** A segment's last five events had been given up. After a restore its other 36 were called lost, and step 6 gave them up, though the bucket had them.

**Cause.** An object is named by its segment's last seq. An orphan's name was worked out again from its last event, which is lower.

**Fix.** The sweep keeps the seq from the listed name. The check that a file is the one that was meant allows for that.

**Cost.** None. **Test.** `TestAnObjectWhoseLastEventsWereGivenUpIsReadAfterARestore` fails without the fix.
