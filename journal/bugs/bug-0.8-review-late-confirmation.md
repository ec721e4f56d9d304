# Late confirmation, and a move to a silent host

**Found by** earlier model-run checks, as [chains/12](bug-chains-12-set-aside-commits-are-lost.md) and [V20](bug-V20-moved-accounts-off-the-feed.md). The check `review` sketched the cure, and saw that the first one's test could not flip.

**How they showed.** A commit that the directory confirmed late became a `#sync`, if its host was large, took one connection, and was 100,000 seqs on. An account that moved to a silent host stayed off the feed, if its former host had 1,024 accounts set aside.

**Cause.** Beyond those bounds nothing was left of the commit but a seq.

**Fix.** [The shelf](../the-shelf.md) keeps the frame. A shelved commit of an account that is elsewhere and unread is also a lead, on disk. The leader goes round those of each sender, one a second, with a pause of up to ten minutes after each round.

**Cost.** A lead on disk is asked about in every round, until its frame expires or its account is found.

**Tests.** The row "a large host's commit" demanded the opposite of the row above it, for the same input, and is gone. `TestALargeHostsShelvedCommitComesBackHoweverFarBackItIs` and `TestCommitsThatAreConfirmedLateNeedNoHelpFromTheirHost` take its place. `TestAnAccountThatMovedToASilentHostIsFoundThoughItsCommitCannotBeSetAside` no longer expects a bug. The row "its commits have expired" of `TestAnAccountThatWasUnknownBeyondTheBoundIsReadAgain` now demands the commits, and `TestAnUnknownAccountsCommitThatFoundNoShelfIsReadAgainOrGetsASync` has its former case. `TestAHostWhoseStreamIsDownIsAnnouncedThoughItsCommitsWereSetAside` has one more commit, which only the stream can bring, since the one that was set aside now comes without it.
