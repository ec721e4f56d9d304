# M28: four smaller regressions of streams

**Found by** a model-run check of the fixes for [L10](bug-L10-late-host.md), [L11](bug-L11-imported-host.md) and [W8](bug-W8-untold.md).

| How it showed | Cause | Fix |
|---|---|---|
| A host that calls every cursor outdated was dialled once a second, and its gap never mended | Its last event came again under a new epoch, and counted as the stream advancing | The same event twice in a row is no advance |
| A host that no longer had our last event was repaired after 180 s | Two connections in a row each got 90 s to repeat it | Only the first does |
| An import relayed the old log of a host that took 18 s to begin its replay | 15 s with no frame counted as an empty log | That takes `FutureCursor`, or 90 s |
| A held account's changes of handle went out | It is listed, and so was owed an `#identity` | That waits until it is let through |

**Cost.** An imported host with an empty log, that sends neither `FutureCursor` nor `OutdatedCursor`, holds one of a node's 256 surveys for about two minutes.

**Tests.** `TestTheLastEventIsNoNewsUnderANewEpoch`, `TestAHostWithoutOurLastEventIsWaitedForOnce`, `TestAnImportedHostMayBeSlowToBeginItsReplay`, `TestAHeldAccountGetsNoIdentity`.
