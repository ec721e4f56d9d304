# Q32: after a restore, a segment that was copied back slowly stayed lost

**Found by** a model-run check of the operator's tools.

**How it showed.** The file was whole, yet its 40 events were called lost until a restart, and the manual's next step was `skip-lost`.

**Cause.** The store had looked at it when it was half written, and remembered that it was no segment. A store that was short of room could have deleted it at that moment.

**Fix.** A file that another program has changed is described again for the next 20 plans. Until it can be read it counts as unread, so it is kept, and nothing is called lost.

**Cost.** `skip-lost` is offered again 10 s after the last such change.

**Test.** `TestASegmentThatIsPutBackSlowlyAfterARestoreIsUsed` (test/regress/restore) fails without the fix.
