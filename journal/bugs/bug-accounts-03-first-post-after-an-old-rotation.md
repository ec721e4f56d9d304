# A listed account's first post was lost after an old key rotation

**Found by** a model-run check of accounts.

**How it showed.** On the reference host, an account's key had been rotated before the relay added that host. Its first post went out as a `#sync`.

**Cause.** That host's list keeps the head from before a rotation or an import. A `since` above the listed rev counted as a gap.

**Fix.** From version 7 on it does so only if the stream was to bring that rev: it is dated after the host was added and after the account came there, or has no date. Whether records are owed is decided apart from this.

**Elsewhere.** The rev that an import makes up gave a moved account a `#sync` after its first commit. It no longer does.

**Tests.** `TestAListedRevShowsAGapOnlyWhereTheStreamWasToBringIt`.

**Cost.** A first commit's `since` can differ from the rev that `listRepos` showed.
