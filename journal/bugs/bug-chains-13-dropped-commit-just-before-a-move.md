# A new host's dropped commit from 1 s before the move went out (V15)

**Found by** a model-run check of commit chains.

**How it showed.** As [accounts/04](bug-accounts-04-stray-commit-of-an-unread-host.md), at a host that was being read.

**Cause.** Ingest called a commit early only after 2 s of denials.

**Fix.** That find's: the sequencer doubts the commit by itself.

**Elsewhere.** Nothing else uses those 2 s to trust an event.

**Tests.** `TestNoDateLetsOutACommitFromBeforeAMove`.

**Cost.** None beyond that find's.
