# N44: a node with a doubtful state asked only its `--join` addresses

**Found by** a model-run check of the fix of [L5](bug-L5-unknown-files.md).

**How it showed.** Where `--join` named no other voter, a voter with an old `sequencer/` waited for ever, which was new, and one that was restored by mistake led a second feed.

**Cause.** It never asked the voters that it knew.

**Fix.** It asks every member that its folder or its state names, and any node that follows a leader lets an old state start. Only `--join` addresses must answer, since former members are mostly lost. [M34](bug-M34-silent-former-voters.md) added the last voters.

**Test.** `TestTheOnlySeedAsksTheVotersThatItKnew` fails at afaf386.
