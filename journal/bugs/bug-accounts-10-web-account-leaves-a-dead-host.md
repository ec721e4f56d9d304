# accounts/10: a `did:web` that left a dead host in silence was never seen to move

**Found by** a model-run check of accounts.

**How it showed.** After 150 s and 34 lists from its new host, `getRepo` still redirected to the dead one.

**Cause.** Only the old host's sweep looked its `did:web`s up, and a dead host has none. The new host's sweep took notice only of a higher rev.

**Fix.** A host that fails its probe has its `did:web`s looked up, which also finds a new host that is unknown. And a sweep looks up any account that its host lists as active, that we have at another, and that no change feed keeps current (`repair/moves.go`).

**Cost.** One lookup for each such account and probe or sweep. Probes grow from a minute to an hour apart.

**Test.** Both rows of `TestAWebAccountIsSeenToLeaveADeadHost` fail without the fix.
