# chains/10: one broken account kept a host's others from `desynchronized`

**Found by** a model-run check of commit chains.

**How it showed.** A host's stream was down, and its API gave 500 for the account with the lowest DID. Another account posted, and after 175 s consumers had heard nothing.

**Cause.** Such a host is swept only if it answers a probe, which always asked about its first account.

**Fix.** The probe goes on to two more accounts, and then to `listRepos`. It stops at a failed dial, or if the host asks for a pause.

**Cost.** A dead host behind a live proxy gets four requests for each probe, where it got one.

**Test.** `TestOneBrokenAccountHidesNoOtherBehindAStreamThatIsDown` fails without the fix.
