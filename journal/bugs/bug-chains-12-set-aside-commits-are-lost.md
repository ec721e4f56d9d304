# Set-aside commits were lost at a host with one subscription, or past 1,024 accounts (V10)

**Found by** a model-run check of commit chains.

**How it showed.** A host answered a second subscription with 429, and three posts became a `#sync`. Of 1,100 accounts that wrote 45 s before their move, 76 got one.

**Cause.** Ingest had no other way to read an event again, and no record beyond 1,024 accounts of a host.

**Fix.** From version 7 on a batch names such refusals, and the account's own row keeps the first place. Before a `#sync` passes over it, the host's cursor is set back there, once. That needs one connection, and no row that a stranger could add. Setting the cursor back had been rejected since it brings an old `deleted` too; [that is now withheld](../dates-only-ask.md).

**Elsewhere.** The accounts' simulation, with hosts that take one subscription and a narrower excuse, found three more: a host's own `#sync` passed over such a place; a commit that was refused again during its second reading was dropped; and so were parked commits that could not go out when their account left, though it returned. All use the same place now. It also found that a commit which disproved earlier ones under a wrong key made ingest forget later ones too.

**Tests.** `TestWhatIsSetAsideComesFromAHostThatTakesOneSubscription`, `TestAHostIsReadAgainOnceForACommitThatIngestCouldNotKeep`.

**Cost.** The host's other accounts wait while up to 100,000 seqs are replayed. Further back, or for an account that the directory has never named, the `#sync` stays.

## More of the same

The accounts' simulation found these, and a soak the last. Each has a story, a seed that once failed, or the test that is named.

| Loss | Fix |
|---|---|
| A late commit with a higher seq made the place look outdated | It has a rev too |
| A pause overtook the reading | It is withheld, and the reading brings it again |
| The place at one end of a round trip displaced that at the other | A row has one for each of four hosts |
| A stray that had been dropped covered valid commits of the second reading | All are judged anew |
| A parked commit began the chain ahead of the reading | It waits |
| A batch that was closed before a receipt came replaced the run that the sequencer had extended | A batch says which receipts it knows: `TestABatchFromBeforeAReceiptErasesNoCommitThatWasOvertaken` |
| A resync that outlived its host's reader passed over set-aside commits | The leader refuses it: `TestNoResyncPassesCommitsThatAreToBeReadAgain` |

**Second fix.** The bound of 100,000 seqs also held at a small host, where its reason does not, and where seqs that are far apart reach it in a moment. From version 7 a host with at most 1,000 accounts has none. `TestWhatIsSetAsideComesFromASmallHostWhoseSeqsAreFarApart` fails without that. Such a host's accounts can now wait for a replay of its whole window.

**A model-run test of that** had a backlog relayed that 1879d136 had dropped. That release recorded no drop, so a place from before one seemed to be in the same stream. Within 100,000 seqs it did so before that fix too. At the step to version 7, each host's epoch now counts as one that began at a drop. `TestNoHostIsReadAgainAcrossADropFromBeforeTheUpgrade` fails without that. What was set aside in an earlier epoch becomes a `#sync`, as in that release. And a host that had ever begun an epoch keeps [known/04](bug-known-04-reset-during-a-restart.md)'s open case.

**Open.** A larger host keeps the bound, since one user could hold its accounts up for hours. `TestAHostIsReadAgainHoweverFarBackThatIs` shows that. To read only from the first such commit to the last, and then skip forward, was not built: the user chooses that span too, and a wrong skip loses others' commits.

The bound of 1,024 unknown accounts stays too. With a row for each, any host could add rows without end for made-up accounts. To hold the cursor instead would let a user with 1,025 dead `did:web`s stop a host for 72 hours. One place for the whole host was not tried: nothing would say whose commits lie there, so any new account could set the host back.

**Not traced.** One soak lost two commits of a `did:web` behind a `#sync`. Its site was down for 28 s, in which its host answered `FutureCursor` once and the relay was killed twice.

## Beyond the bound, the host's row stands in

[A model-run check](../histories-that-look-alike.md#chains12) found that one bound hid a silent miss. An account that the directory did not know, beyond its host's 1,024, had no row in which to note its refused commits. Once it was known, its next commit began the chain.

From version 8 the host's row keeps the lowest and the highest rev of such commits, and the seq of the first. An account whose chain would begin behind a rev between them has its host read again from there, once, within the usual reach. If the commits do not come, a `#sync` begins its chain. That needs no expiry, and a host can widen only its own span. Revs that are counters have their own. A span of dates was rejected: it would also have caught accounts that last wrote before the flood.

`TestAnAccountThatWasUnknownBeyondTheBoundIsReadAgain` has an account that writes again, one that a sweep finds, and one whose commits have expired.

**Cost.** Each such account sets its host back once, as one with a row always has. A model-run check saw 28 and 31 readings for 30 accounts. No rest between them is enforced.

**Open: a large host is not set back by over 100,000 seqs.** These were weighed, and neither was built.

| Option | Why not |
|---|---|
| A rate in place of the bound, such as once an hour | All of the host's accounts wait while it is read again, and one user can bring that about |
| Hand the commit to a second connection, as an event that is set aside | The account's row has only its first seq, so that would read up to the cursor. It does nothing for a host that refuses a second connection, which is the usual way here |

`TestAHostIsReadAgainHoweverFarBackThatIs` is now `TestOnlyASmallHostIsReadAgainHoweverFarBackThatIs`. For a large host it demands one `#sync` and that the cursor stays, beside the row that is expected to fail.

**Open: V20.** An account that moved to a silent host waits for a sweep if its commit could not be set aside. `TestASweepFindsAMovedAccountWhoseCommitCouldNotBeSetAside` demands the `#sync` by then. Neither of these was built: room of its own for accounts that the directory knows only moves the bound, and a stored list of all such accounts, asked at one a second, is slower than a sweep once a stranger has filled it.

## Two more ways to read a large host again

Both were worked out against the code, and not built.

| Option | Why not |
|---|---|
| At a host that takes one connection, lend that to the reading for a second at a time | It helps only if the host begins a far replay within that second, and each loan costs live events at a host that replays nothing |
| Beyond the 1,024, turn the account's place into a run up to the cursor, for a second connection | Each such account would restart the host's reader and read its whole window. A new relay can meet very many on its first day |
