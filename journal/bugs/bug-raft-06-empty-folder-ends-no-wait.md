# raft/06: the manual's remedy for a waiting start did nothing

**Found by** a model-run check of the consensus.

**How it showed.** A power cut cost one of three disks. The manual said to start an empty folder in its place. The survivors went on waiting, and health named no remedy.

**Cause.** The wait is right. An empty folder knows nothing of what the lost voter confirmed, so to count its answer would let two survivors of which one has an old disk lose events.

**Fix.** Health and the manual name `cluster skip-recovery`, and when it is safe. The finder's case follows the old recipe, which this corrects, so it cannot hold. The stop itself is S10, and stays open.

**Cost.** None.

**Test.** `TestHealthNamesTheRemedyForAPowerCutThatCostsADisk` (regress/leader) follows the new recipe, and replays every event.
