# y-accounts/04: a commit that is missed just after a move gets no #sync

**Found by** a model-run check of fixes, in `y-accounts`. It is open, and release 0.8 has it too.

**How it shows.** An account that the relay has never seen moves in. 2 s later it writes a commit that the stream leaves out, and then two that it brings. Consumers get those two and no `#sync`. Ten minutes after the move they get one.

**Cause.** `beginsBehindAMiss` takes a parent that is dated up to five minutes after the move for the head that the account brought along, since clocks differ by so much.

**Not tried.** Without that allowance, an ordinary arrival from a host with a fast clock would get a needless `#sync`.

**Test.** `TestACommitThatIsMissedAfterAMoveGetsASync` expects the bug.
