# G25: a stray commit went out if both moves were read at once

What was left open here is settled in [told and seen](../told-and-seen.md).

**Found by** a model-run check of the fix for [K119](bug-K119-stray-commit.md).

**How it showed.** An account left its host and came back while the relay was down, or cut off from the directory. A commit that the host had made in between was delivered, and then undone by a `#sync`.

**Cause.** A backlog of operations is folded into the last for each DID, so the state saw no move.

**Fix.** A folded change says whether one of its operations named another host. That counts as a return, at the time of the operation that named the host again.

**Cost.** As after any return, valid commits from before the departure wait for the host's word, and a rev beyond them all drops them (K24). An inactive account gets no such word ([Y24](bug-Y24-three-side-effects.md)). So that no commit from after the return is dropped with them, an account that already has parked commits is left as it was. The log has a new field from format 5 on.

**Test.** `TestAStrayCommitNeverGoesOutIfBothMovesAreReadAtOnce` (regress/repair).
