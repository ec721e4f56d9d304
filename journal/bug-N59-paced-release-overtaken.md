# N59: an account's other events overtook its parked commits

**Found by** a model-run check of [H3](bug-H3-strangers-delay-everyone.md)'s fix, which caused it.

**How it showed.** A late commit closed a gap with 300 kB parked behind it. A deactivation that followed at once went out first, and the parked commit never did. A `#sync` that followed was dropped, and the next commit went out as a `#sync`.

**Cause.** Only commits can be parked, so nothing else could wait behind a release that now takes time.

**Fix.** Such an event waits at its host. The host gets a new assignment, as when it moves between nodes, so that event and all later ones are read again from its cursor. A check's answer waits too.

**What failed on the way.** To release everything first is simple, and would give a stranger the lump back. To park notices and `#sync`s would need a second kind of row, with its own rules for restores and redactions.

**Cost.** That host's other accounts wait until the release is over, and it is dialled again meanwhile.

**Test.** `TestAnAccountsOtherEventsWaitAtTheHostForItsParkedCommits` (sequencer/state).
