# N42: a gateway's page with status 200 was taken for rotten objects

**Found by** a model-run check of the fix for [S8](bug-S8-one-damaged-event.md), which caused it.

**How it showed.** For as long as the page was served, consumers were told to skip the archived window.

**Cause.** A short or corrupt answer counted as the object's own. Only `NoSuchKey` was checked against the marker.

**Fix.** An object is short only if a listing says so too, and wrong bytes count only if the marker can be read just after them.

**Cost.** Up to two more requests for each read of a damaged object.

**Test.** `TestAGatewaysPageIsNoRottenObject` (test/regress/stores).
