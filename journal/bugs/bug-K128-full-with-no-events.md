# K128: a store that was full with no events advised waiting for them to expire

**Found by** a model-run check at afaf386, in which the sequencer's state took 253 MB of a disk of 400 MB.

**Cause.** Health had one text for every full disk.

**Fix.** A store works out whether it would have room if it held nothing. If not, health and the log name the cause: other files on its disk, with the bytes that are lacking, or a `--max-disk` that is too low for one batch. A sequencer that is short of room on a disk of its own says that.

**Cost.** None.

**Tests.** `TestAFullStoreKnowsWhetherExpiryWouldHelp` (role/store/disk), and `TestAStoreThatIsFullWithNoEventsDoesNotAdviseWaiting` (test/regress/stores).
