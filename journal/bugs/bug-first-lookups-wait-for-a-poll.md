# New accounts of a large host waited for seconds

**Found by** a model-run check, in which a new account's first commits had not gone out after 3 s, and vanished at its move.

**Wrong guesses.** The log's "a host sends unusually many new accounts" is only a warning, and holds nothing back. Nor do the host's pace or its lookups as such: the simulator brought about 1,200 unseen accounts a second with a p99 of 0.84 s, and with 5,000 moves and new keys in 20 s, 1.5 s. Those were single runs on four shared cores.

**Cause.** A lookup of an account that the change feed has lately named waited for the next poll, in case that brought a newer change. Within the public limit that is 0.8 s, and about twice that at a busy directory. A host has 128 lookups at a time. So it could bring 160 such accounts a second at most, and all its other new accounts queued behind them. In virtual time, 500 a second for 8 s were 17 s late. The check's own scenario was not kept, so this is the cause that could be staged, and not a trace of that run.

**Fix.** A first lookup does not wait. A newer change finds the new row, and the events pass the fence themselves, as a known account's do.

**Test.** `TestManyNewAccountsOfOneHostWaitForOnePoll` had 896 of 2,000 commits within 2 s of the last, and now has all.
