# A stranger's shelf displaced other hosts' commits

**Found by** a model-run check of the fixes (`x-hosts`). It came with [the shelf](../the-shelf.md), and was never released.

**How it showed.** With a bucket and `--max-disk 100MB`, a stranger sent 54 MB for an account that is elsewhere. Another host's parked and set-aside commits, which it no longer replayed, became a `#sync`.

**Cause.** The shelf was held to half of the host's share by its charge. That decays as events leave the stores, which with a bucket takes minutes, while shelved frames stay for days. The leader then let go of the oldest extents, whatever they held.

**Fix.** The reader hears the shelf's size in steps of 256 KiB, and holds that against the share too. Extents of shelved frames have the last claim to room, and a move for room keeps them apart from parked commits.

**Cost.** One more update of the host to its reader for each step. On a small disk a shelf is full sooner.

**Left: crowded shelves.** Each shelf may take an eighth of the free room, and all together half. So five or more full ones still displace the oldest shelved frames, whoever's they are. A fix would drop the largest shelf first, by rows and not by extents. It was not tried, for lack of time.

**Tests.** `TestAStrangersShelfCostsNoOtherHostItsCommits` is the check's case. `TestManyShelvesDisplaceNoParkedCommit` has ten strangers, and shows what is left.
