# K24: a valid commit in flight at a move or a new key becomes a `#sync`

**Found by** the `migrations` scenario.

Two fixes were built in the sequencer's state, and each ran against its tests and 600 seeds of `test/dst/accounts`. Neither was kept.

| Attempt | How it failed |
|---|---|
| Judge a former host's commit by the earlier identity, if it chains and its rev is dated before the move was stored | The old host chooses that date. In 15 seeds a commit that it made after the move was relayed, and `TestAfterAMoveOnlyTheNewHostCounts` failed. In 20 more a commit of the old identity went out behind the `#identity` |
| Keep the refused commit, and release it when the new host's next commit names it by `since` and `prevData` | Those name a rev and a tree, and not the signed commit. Another commit with the same rev and tree, which the old host or a holder of the old key can sign after the change, went out in a staged case. In 23 seeds a commit of the old identity went out behind the `#identity`, and a consumer that looks the account up refuses its signature |

The second kept its commits in memory, which made 10 more seeds and `TestReplicasAgreeHoweverTheyGroupRestartAndRestore` fail. That could have been mended, but not the rest.

Not built: ordering the commits that the relay had received before the move ahead of it. That needs the directory's clock, and would save only those that wait at the fence. A commit that is read later is refused all the same.

The move back was [fixed later](../set-aside.md), and the rest is a stated limit.
