# chains/14 seemed to be back

**Found by** a model-run rerun of the earlier cases: [chains/14](bug-chains-14-election-forgets-a-refused-commit.md) showed in five runs of nine, and in none of five with ee316e5b.

**Cause.** It is a race in the case, and no forgotten refusal. The account's three commits are refused at its move to host B, whose head builds on them. After 15 s the case has another account post at B, and 80 to 180 ms later it moves the first one back. That post shows that B's stream has caught up, so the relay resyncs the account at B, as P3's limits say it must. In both failing runs whose log was read, that `#sync` came before the return was published: by 25 and 79 ms.

| Run, on real processes | Shows |
|---|---|
| The case | 5 of 9 |
| The case, with ee316e5b | 1 of 2 |
| Its control, in which no receipt is lost | 1 of 6 |
| The case, with the other account's post at host A | 0 of 10. Each had its three commits refused at the move |

**The case cannot hold,** since it demands that a correct resync loses a race. The last row is its replacement: `a.known()` for `b.known()`. It keeps the lost receipt, the election and the demand for all five commits.

**Not built:** holding back a moved account's `#sync` in case it returns. Any such wait only moves the race, and delays every account that had a commit in flight.
