# Histories that look alike

**The problem.** Several known issues were said to be beyond any relay: two histories give it the same inputs, and call for different outputs. Fixing one side of such a pair has bred a bug on the other. But the claim is also an easy excuse. So a model-run check tried to refute each pair, against ee316e5b and the source of the reference PDS 0.5.35 and directory 0.0.1.

It asked three things. Does any input that the relay has, or could cheaply ask for, tell the two apart? Does the pair cover every form of the issue? Is the outcome the least harm? The order of harms is: to destroy what was saved, to deliver what may be false, to miss something in silence, and last an explicit `#sync`, error or wait.

**Run** marks what was staged on virtual time. The rest was read.

| Issue | Verdict |
|---|---|
| known/06 | Stands |
| a break after a move | Stands, but for a new key or move before the host's answer, and a hanging export |
| three quick moves | Stands |
| a short pause | Stands |
| chains/12 | No pair, but for what the sixth release set aside. The rest are bounds on cost, and one hid a silent miss |
| V20 | No pair. It is a bound on cost, and the account is only late |
| K21 | Stands |
| an unproved silence | Stands, at a host that serves no part of the repository |
| a return in a gap | Refuted |
| rulings that a restore misses, first form | The given pair fails, and another stands |
| withheld commits | No pair. It is a policy |
| an older tree | Stands, by a later check |

## What a relay can ask

| Source | Gives | Does not give |
|---|---|---|
| A commit | A signature over a rev and a tree | A signature over its predecessor, its host or its time |
| `getLatestCommit`, `getRepoStatus` | The present head and status | Any earlier one. An inactive account has no head or rev |
| `getBlocks` | Blocks of the present repository | An earlier commit: the reference PDS deletes it with the next |
| `getRepo`, `getRecord` | The present records, with proof | Which commit or host first had them. All three calls refuse an inactive account |
| `listRepos` | A head, even of an inactive account | The present one: an import does not update it |
| An activation | At the reference PDS, that the directory named this host then | That the host is the reference PDS. Even there, an administrator's change of status announces an account as active with no such check |
| The directory | The order of operations, dated by its own clock | Their order against a host's events |

## known/06

| One history | The other |
|---|---|
| The host signs X, and the key changes before the next poll | The key changes, and the host signs X with the old one before that poll |

In both the host then takes the new key, and builds on X. Only the directory's clock differs. The earlier pair had a thief sign X, which left open that the host's next commit would tell. The same pair holds for a move, where the user carries X to the new host.

| Attempt | Why it fails |
|---|---|
| Calibrate the directory's clock by earlier operations | A clock can step between them |
| Go by when `/export/stream` brings the operation | That says how late it may be, never how early. The stream has no heartbeat that says "nothing yet" |
| The new host names X's CID as its head | It does in both, and the brief demands that the second be refused |

**Least harm:** yes, a `#sync` against a commit that may be forged.

**Its test must demand** that X never goes out as a commit, that one `#sync` follows the `#identity`, and that the chain ends at the head. With no change, X goes out. The expected failure had only the new key. A move and an account's first commit are forms too.

## A break after a move

| One history | The other |
|---|---|
| The account moves to B. B writes X by a slow clock, and then has a gap, a `#sync` or a pause | B writes X before the move, imports the true repository over it, and has the same gap, `#sync` or pause |

| Attempt | Why it fails |
|---|---|
| An activation came before X | One from before the move, by a fast clock on a late stream, has the same bytes |
| The export has X's record | A client can put one record under one TID at both hosts. And a valid commit's record can have been deleted since |
| `getRepo` with `since`, which shows the rev that wrote each block | An import keeps the rev of a block that is already there |
| A `#sync` has the tree that X left | A stray post and its deletion leave the true tree too. Only the same commit, or `since` with `prevData`, is a link |
| The list, during a pause | It names X in both |

That covers a gap, a `#sync`, an import, a dead branch, later edits, a host that does not answer, and a lasting pause. It does not cover two forms:

- **A new key or a further move comes before the host's answer.** The host's next head leads back to X or it does not, so the histories differ. They look alike only while the host is silent. The relay could hold the `#identity` back for a bounded time, and no bound would end the case. If it waits for no host, that is a choice, and must be stated as one.
- **An export that hangs holds the account.** That is a bug of the search.

**Least harm:** not at ee316e5b, where the export or an activation let a stray out. It is once only the present host's head counts.

**Its test must** play each form twice, with X valid and with X a stray, and demand the same feed: no X, a `#sync` or `desynchronized`, and the right head in the end. Behind a pause X stays parked, and goes out after the next activation if the head leads back to it.

## Three quick moves

| One history | The other |
|---|---|
| After the last move, the host sends an activation, X, a pause, an activation and a pause | The first activation was of an earlier stay, by a fast clock, and X is from the absence |

This is the lasting pause above. Counting activations fails, since a stay can have any number. A streamed `#sync` that names X fails too: a late stream brings one from an earlier stay, so it is no present head.

**Least harm:** yes. Consumers are told that the account is inactive, and X waits.

**Its test must demand** that the status goes out and X does not. After the next activation, X goes out if the head leads back to it, and a `#sync` if not.

## A short pause

| One history | The other |
|---|---|
| The user pauses and resumes just after the move | The host had deactivated the account when it left, by a fast clock, and its stream is late |

The pair was given for a host that does not answer. It holds for one that answers at once, since that says "active" in both, and no call gives a status's past. Three quick moves are the same case.

**Least harm:** yes. To tell the pause may be false, and has apps drop the account's records. To leave it out changes no copy, since it has ended.

**Its test must demand** that no inactive status goes out, and that the next commit does, with no `#sync`. A pause that lasts is told. So is a short one once the stream has passed the move, also for an account that never writes.

## chains/12

The pair was: a host sends for N accounts that the directory will name tomorrow, or for N made-up ones. That shows that the relay cannot keep a row for each. It does not show that the commits must be lost, since the host keeps them.

| Form | Verdict |
|---|---|
| Over 1,024 unknown accounts | One seq for the whole host would find them again, by a replay from there whenever such an account appears. So it is a bound on cost |
| A host with over 1,000 accounts would go back over 100,000 seqs | There is no second history. The relay knows the account, and where its commit is. It chooses between one account's `#sync` and a delay of all others, which any user could bring about. Both are explicit |
| The sixth release set them aside before a break | A pair: that release did not record whether an operator had dropped the backlog. `TestNoHostIsReadAgainAcrossADropFromBeforeTheUpgrade` demands the safe side |

**Least harm:** not in the first form. **Run:** with 1,024 unknown accounts at its host, an account posts twice, is registered, and posts again. Consumers get only the third post, with **no `#sync`**, and still none after two more sweeps. With no others they get all three. If it does not post again, a sweep brings the `#sync`.

**Its tests must demand** a `#sync` at the head in each form, and in the second that the host's other accounts are not set back.

## V20

The same pair was given, and it does not apply: the directory knows this account, and one call to its host tells. But a stranger can send for millions of real accounts, and each costs a call, so some bound stays. An account that the fifth release evicted has no pair either.

**Least harm:** it is a wait. **Run:** the account had nothing after three minutes, and one `#sync` after the next sweep of its host. Where that host has no list, or sweeps are off, it comes only when it writes.

**Its test must demand** that `#sync` by the next sweep, which needs a host with `listRepos`.

## K21

| One history | The other |
|---|---|
| The relay has grown or was restored elsewhere, and an old disk starts that reaches no member and has no bucket | The same node starts after a power cut |

[The other forms](bugs/bug-K21-lost-relay.md#what-no-fix-can-reach) are alike.

| Attempt | Why it fails |
|---|---|
| A consumer comes with a cursor that this disk never gave | Anyone can send one, and could then stop any relay |
| A file in memory vouches for the disk | A power cut erases it too |
| Hosts or the directory as witnesses | They keep nothing for a relay |

An only voter that any member reaches does stop, even if that has no leader. Whether several old voters do so for a member with no leader was not staged.

**Least harm:** by the order alone, every cold start would wait for an operator. That would break the promise that crashes need none, for a harm that is limited: the second feed has only verified events, though it lacks later takedowns. **Run:** the two feeds share no seq after they part. The present feed's cursor gets `OutdatedCursor` from the second, and the second's gets `FutureCursor` from the present one. Once they meet, the old disk is set aside, and the present feed replays whole.

**Its test must demand** those three things.

## An unproved silence

| One history | The other |
|---|---|
| The lost file had the account's delete | It had nothing of that account |

The events have expired, the account has written since, and its root covers records that were never kept.

| Attempt | Result |
|---|---|
| Read the host's stream again | Its window is a day, and the relay's three |
| Prove each row with `getRecord`, or walk the tree with `getBlocks` | It works where only `getRepo` fails, at up to a call for each record. So the pair needs a host that serves no part of the repository |
| Keep a sum of the hashes of each account's kept records in the state | It would tell them apart. But it is no input that exists: each claim and each account would have to carry it, for a case in which every copy of a file is already lost |

**Least harm:** yes. The rows are kept and not served, and the backfill says so. **Run:** 7 of 11 records with one account in `lacking`, for 20 minutes. Once the host gave exports, 11 and none.

**Its test must demand** that, and in the first history that the deleted record is not served.

## A return in a gap

The pair was: the account came back with its records, or with fewer. **It fails,** since the replicated state has not lost anything. A return with other records has another head, which a `#sync` stores in the account's row, or the return's entry as the head of its copy. The relay serves the very same rows as soon as the host names the head that the state has. [The first attempt](bugs/bug-V31-records-dropped-for-room.md#proving-a-silence) had only run out of time.

A return whose records had never come does need the host, with or without a lost file.

## Rulings that a restore misses

The pair was: the sixth release removed the host, or the host expired. **It fails:** in both the host was gone at the upgrade, so both call for the same outcome. And a host that has sent an event never expires.

Another pair stands:

| One history | The other |
|---|---|
| The upgrade restated every host but this one, which had been removed | The relay was lost before it had restated this one |

A restatement is committed in pages, and none is marked as the last.

**Least harm:** yes. To drop a wanted host misses its accounts in silence. To read a removed one delivers verified events of a host that anyone could have added again.

**Its test must demand** that every host of the backup is read, that a ban stands, and that a new removal outlasts the next restore. The form with no bucket has no pair.

## Withheld commits

There is no pair: the relay could ask the host for its head when a takedown is lifted, and withhold all up to there. But the `#sync` that follows sends consumers to the same records, but for any that were deleted meanwhile. And the same commits go out with no restore, if their host was not read during the takedown. So withholding them protects next to nothing, and is no longer promised.

**Its test must demand** that nothing of the account goes out while the takedown stands, through a restore too, and that its chain is whole afterwards. A commit that was redacted never comes back, nor does the backlog that a host's takedown dropped.

## An older tree

This was the last form of "a needless #sync". Consumers have r1, which the account wrote at host B, and it then returns to A.

| One history | The other |
|---|---|
| A sent a `#sync` of r0 in an earlier stay, and its stream is late. At the return it imports r1 with no event, and writes r2 | After the return, A activates the account with its stale r0, by a slow clock. Apps fetch that. It then imports r1 with no event, and writes r2 |

| Attempt | Why it fails |
|---|---|
| The `#sync`'s date | A wrong clock gives both the same |
| Ask A for its head | The import can come before any question, and no call gives an earlier head |
| Relay r2 as a commit, and then a `#sync` | The apps of the second history must fetch the account either way, so the `#sync` stays |

A model-run check could not refute it, also for a `#sync` that was sent before the directory named A.

**Least harm:** yes, a `#sync` against a copy that is wrong in silence.

**Its test must demand** that r2 goes out as a `#sync`, the next commit as a commit, and both as commits if no older tree was announced: `TestASyncFollowsAnOlderTreeWhicheverStayItIsOf`.
