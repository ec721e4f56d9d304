# Commits that came 0.4 s out of order became a #sync (seen/03)

**Found by** a model-run check, `seen`.

**How it showed.** A host swapped two commits twice a second. Within 30 s consumers got one to three `#sync`s.

**Cause.** A check began at one gap, which closed. When the stream had caught up with the host's old answer, the check took that as proof for whatever was parked by then.

**Fix.** Once the account's head has reached the answer, the evidence counts only for the gap that the check began with (`gapIsNewer`). Any other gets a new check, and so its own 2 s. That also covers a check which began with nothing parked.

**Cost.** A real gap that follows a swap is mended one check later.

**Test.** `TestSwapsInARowGiveNoSync` failed three seeds of three without the fix, and passes ten of ten, with ten times the case's swaps. With the case's own 60 swaps at a fixed rhythm, the simulation did not show the bug.

**Cases.** Both hold.
