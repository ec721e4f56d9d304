# Copies went wrong where nothing compared their head with the feed's (known/01, kept/01, V21, V51)

**Found by** model-run checks of known bugs and of kept records.

**How it showed.** After a gap before an account's first commit, a backfill served a deleted record, and an app held 1 of 3. An import kept a commit that its host then lost. And a new account with no fault got a `sync`.

**Cause.** Each path decided for itself whether records were owed, a first commit by the date of its `since`.

**Fix.** One rule, `entry.Compare`. The records are those of the head in the feed, or before that the listed one. Where an import or an entry had another, the sequencer stores it. A new head must have that tree, build on it, or lie before it; otherwise the records are owed. A first commit on an empty tree owes nothing. One that builds on records owes them if its host has been swept and did not list the account, whatever its dates.

At first only heads that differed were stored. That left the tree of a listed head unknown, which cost records (see backfill/03), so an imported account with no commit in the feed has a row too.

**Elsewhere.** A `#sync`, a listing and an import go by the same rule. V51 is what known/01 left of an earlier fix. Until a host's first sweep has ended, a relay that keeps no records still goes by the date. A host that loses an imported commit and never writes again is left to the background check.

**Test.** `TestAGapBeforeAFirstCommitWithoutSinceIsMended` and `TestAppsGetTheLostFirstRecordsOfANewAccountWhateverItsClock` and `TestAnImportedCommitThatTheHostLosesIsUndone` and `TestANewAccountWithNoFaultGetsNoSync` failed on 1879d136. The three cases of the finds hold.

**Cost.** A row of about 110 bytes in the sequencer's state for each imported account, until it first writes.

**A race with the sweep.** The case `LostFirstPostsNeverReachApps` still showed in one run of four, for the account with counted revs. A sweep that met a new account before its first commit came listed it as an old one, since its rev told no age, and a relay that keeps no records then owed nothing. An account now owes its records if it first appears on a list that has been read whole before. `TestAppsGetTheLostFirstRecordsOfANewAccountThatASweepMeetsFirst` stages that order, and had 1 of 4 records. Such an account gets a needless `sync` in the second version if a sweep only overtakes its stream. One that a host's first sweep lists still counts as older than the relay.
