# Stranded commits wait by themselves

This replaces [the wait at the leader](bugs/bug-parked-commits-at-a-restart.md).

## The problem

An account's parked commits must go out before its new host, its new key or an inactive status. Two things keep them from it: no store vouches for their bytes, or the account is inactive because its activation was lost (soak/02). For the first, the change waited before it entered the log, for 10 s, and the whole feed with it. The commits were lost after that, and in the second case at once: up to 256 of one account in a soak.

## Options

| Option | Outcome |
|---|---|
| Keep the wait | One account holds up all others |
| No wait, and a `#sync` | Loses them at every restart that meets a move. All three rows of `TestCommitsBehindAGapOutlastARestartAndWhatWouldStrandThem` fail |
| Take a commit after an inactive status for the activation | Rejected unbuilt. A host can write while it has an account taken down, and the relay would call that active |
| Put off the change for that account alone | Rejected unbuilt. The old host would be relayed meanwhile |
| Keep the rows in the parking place through the change | Rejected unbuilt. The rules for moves would judge them by the new host's head, and those for keys would drop them |
| **Copy them to rows of their own** | Built: `accounts/stranded.go` |

The change counts at once. The copies go out as soon as consumers have the account as active and a store has the bytes, for a minute. Until then the `#identity`, an inactive status and later commits wait. The originals fare as they always did, so when the minute is over nothing needs undoing: before a pause they are still parked, and after a move a return still reads them again.

A pause also strands the commits [behind a dead branch](bugs/bug-needless-syncs-and-dead-branches.md).

Only a commit that passed the fence undisputed is copied, and one in doubt still needs a head. A tombstone and an operator's takedown wait for none. Until a cluster is at version 8 there is neither the old wait nor this, and a `#sync` stands in.

## A commit that the move has cut off is a link

`TestThreeNodesWithinThePublicLimit` failed in 4 of 66 runs of its one seed. An account moves, writes once, and moves back 2 s later, just after a second commit. The first is stranded while the answer of its host waits for the directory. The second is still on its way, and is refused. The present host builds on the second, so its head led back to nothing, and the first was dropped although it had passed the fence.

| Option | Outcome |
|---|---|
| Let a head's answer skip the fence | Tried before. It only narrows the race, and is how the test came to fail rarely |
| Let the former host's late answer vouch | Not built. A host that has lost the account mostly names no head, and the rule is that the present host's counts |
| **Keep the refused commit's claim among the stranded ones, as a link** | Built. It never goes out. Its host could have vouched for the earlier commits while it had the account, so a forged link gains it nothing |

With the link it failed in none of 96 runs. A commit that its reader refuses itself, having heard of the move, is not verified and is no link.

## What the seeds found

`TestStrandingAmongAllFaults` adds restarts with absent stores, and such changes, to the accounts' simulation. It has one new excuse, for an account that has waited a minute while the stores were away. `TestEveryStrandedCommitGoesOut` has none.

| Wrong guess | How it showed | Now |
|---|---|---|
| A second reading is no use once the identity changes | The account returned, and a `#sync` had passed over the unread commits | Nothing is stranded while unread commits may close the gap |
| Findings can wait | A head that the new host had named was forgotten, and a later break cut its commits off | `Named` applies at once |
| At the deadline, whatever can be read should go | It passed over commits that could have followed the pause | It stops at one whose original is still good |
| The same key is enough to join the stranded ones | A third host's commit went out before its `#identity` | The host must be the same too |
| A status shows that a second reading is over | One from the middle of that reading let later commits pass the gap | It must follow all that is parked, in one stream |
| A break at the new host needs its own flag | It turned stranded commits into a `#sync` | The chain shows that break, and the flag went |
| An account with no event yet needs no `#identity` | Stranded commits began its chain under the old host | It is owed one |

## The seeds are not all clean

| Run | Failed | Of those, pass with stranding switched off |
|---|---|---|
| `TestSeeds`, 1 to 20,000, at 41d014d6 | 65 | 4. Each is a commit that went out as a `#sync`, and three also pass without the [break for an older tree](what-no-event-shows.md) |
| `TestSeeds`, 20,001 to 25,000, at 79c9bfb8, where commits in doubt are stranded too | 11 | 4. One such `#sync`, and three commits in doubt that a `#sync` stood in for: 23810, 24473, 24806 |
| `TestEveryStrandedCommitGoesOut`, 1 to 1,000, at 79c9bfb8 | 0 | |
| `TestStrandingAmongAllFaults`, the same | 2: a `#sync` stood in for a commit, in seeds 38 and 843 | Not tried |

Switching it off changes what follows in a run, so those counts are an upper bound. The two that were read are round trips within two seconds. In none of the eight did a false event go out. Stranding stays, since without it every restart that meets a move costs its commits, and so does every lost activation.

## Tests that changed

| Test | Change |
|---|---|
| `TestCommitsBehindAGapOutlastANewKeyWhileTheirStoresAreAway` | Was expected to fail. It now demands the exact feed, and that another account flows meanwhile |
| `TestFeedChainsWhateverArrives` | Lets a minute pass before it compares pins with parked commits, since a copy pins too |

Outside tests, 238 lines were added and 124 deleted.
