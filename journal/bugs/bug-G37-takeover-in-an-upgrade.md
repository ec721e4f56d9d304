# G37: Q12 still showed in a rolling upgrade

**Found by** a model-run check of upgrades.

**How it showed.** Under `flow` with a hanging directory, the feed stood for 10 s when the lead passed from afaf386 to this program.

**Cause.** [Q12](bug-Q12-failover-with-a-hanging-directory.md)'s fix went by the time in the last leader's reply, and afaf386 gives none.

**Fix.** The moment at which that reply came stands in for it.

**Cost.** None.

**Test.** `TestALeaderTakesOverFromOneThatGaveNoTime` (sequencer).
