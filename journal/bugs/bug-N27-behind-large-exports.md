# N27: small resyncs waited behind another host's large ones

**Found by** a model-run check of hosts.

Jobs held all four of their host's slots while they waited for one of the node's two large ones. They may now hold two. Test: `TestLargeExportsThatWaitLeaveRoomForSmallOnes`.
