# chains/17: a rebuilt stream gave a faultless account a `#sync`

**Found by** a model-run check of commit chains.

**How it showed.** A host rebuilt its stream with commits from before the relay's first, under the account's earlier key. Consumers got a `#sync`, though they were at the head.

**Cause.** A refused commit from before the chain's first shows that the chain began too late. That holds only for the stream in which it began.

**Fix.** From version 7, a refusal from a later epoch than the account's last commit breaks no chain. Under the present key such a commit already counted as a replay.

**Left.** If the account commits in the new stream before the old commits are refused, it still gets the `#sync`. The row does not say in which epoch its chain began, and to forget the doubt at a reset would hide a true gap.

**Cost.** None.

**Test.** `TestARebuiltStreamsRefusedCommitsBreakNoChain` fails without the fix.

**Second fix.** One flag in the row now says that the chain has gone on in a later stream, so what was left is mended. A refusal from the first stream still breaks the chain. The test is `TestACommitInARebuiltStreamLetsNoneOfItsRefusedOnesBreakTheChain`.
