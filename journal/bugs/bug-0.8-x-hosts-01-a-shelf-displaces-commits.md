# A stranger's shelf displaced other hosts' commits

**Found by** a model-run check of the fixes (`x-hosts`). It came with [the shelf](../the-shelf.md), and was never released.

**How it showed.** With a bucket and `--max-disk 100MB`, a stranger sent 54 MB for an account that is elsewhere. Another host's parked and set-aside commits, which it no longer replayed, became a `#sync`.

**Cause.** The shelf was held to half of the host's share by its charge. That decays as events leave the stores, which with a bucket takes minutes, while shelved frames stay for days. The leader then let go of the oldest extents, whatever they held.

**Fix.** The reader hears the shelf's size in steps of 256 KiB, and holds that against the share too. Extents of shelved frames have the last claim to room, and a move for room keeps them apart from parked commits.

**Cost.** One more update of the host to its reader for each step. On a small disk a shelf is full sooner.

**Crowded shelves.** Each shelf may take an eighth of the free room, and all together half. So five or more full ones still displaced the oldest shelved frames, whoever's they were. Now the leader first moves the frames of the smallest shelves out of an extent that it is about to let go, as far as those shelves take a quarter of all. Their new extent is the newest, and so has the first claim among shelves. The quarter makes that end: as large shelves go, fewer count as small.

| Weighed | Why not |
|---|---|
| An extent for each host | A file for each host that sets anything aside, every ten minutes |
| A bound on each shelf that falls as all grow | Every reader would have to hear of every other's shelf, and the free room can shrink afterwards |

It costs a pass over the hosts in each second in which extents exceed their room, and two over the parked rows if any shelf is small. A host still loses its frames if the stores have no room for the move, or if the strangers are so many that each has stored less than it.

**Tests.** `TestAStrangersShelfCostsNoOtherHostItsCommits` is the check's case. `TestManyShelvesDisplaceNoOtherHostsCommits` has 10 and 100 strangers. `TestManySmallShelvesDisplaceNoLargerOne` expects what is left.
