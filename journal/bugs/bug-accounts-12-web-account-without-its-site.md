# accounts/12: a deleted `did:web` stayed active if its site was gone

**Found by** a model-run check of accounts.

**How it showed.** The site stopped answering, and the host deleted the account. After 165 s and many sweeps, consumers had heard nothing.

**Cause.** The event waited for a lookup, the check waited for the event, and its finding would have needed a lookup too.

**Fix.** If the last host named says that the account is gone, taken down or suspended, the check stops waiting for its events after a minute. The leader takes that finding once every lookup has failed for 30 s (`sequencer/sites.go`). The account may only have moved, so a deletion goes out as `active: false` with no status, on which nobody purges. A deactivation stays behind the events that are set aside, and consumers get `desynchronized` meanwhile.

**Cost.** It takes a sweep, and a minute after it. An account that moves while its site is down is inactive until the site is back, and then gets a `#sync`.

**Test.** All three rows of `TestAWebAccountEndsThoughItsSiteIsGone` fail without the fix.
