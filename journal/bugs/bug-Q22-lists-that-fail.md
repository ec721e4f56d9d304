# Q22, Q23, Q27: asking about each account came too soon, too seldom or never

**Found by** a model-run check of hosts. The fix for [K79](bug-K79-host-that-cannot-list.md) caused the first two.

| How it showed | Cause | Test |
|---|---|---|
| One 404 for `listRepos` kept out all sweeps for 0.4 s an account | One refusal was taken to mean that the host cannot list | `TestAListThatWasRefusedOnceIsReadAgain` (role/repair) |
| At a host that cannot list, an account that was missing for a minute stayed inactive | Absent accounts were not asked about, nor were those that had never written | `TestAHostThatCannotListIsAskedAboutAbsentAndSilentAccounts` |
| A lost commit was never found if the list always gave 500, or a web page | Only a refusal led to asking | `TestAListThatAlwaysFailsIsLikeNone` (regress/repair) |

**Fix.** The sweep no longer decides whether a host can list. Whenever a page has failed, it asks about 25 accounts that the list has not yet shown, and tries that page again, until one of the two ways reaches its end. A rate limit counts as a failure after two hours. A reset's sweep that keeps giving up is repeated after growing pauses, of up to 10 minutes.

**Cost.** One more request for each 25 accounts. A host whose list is down for over 30 s is asked about its accounts meanwhile.

**Q64**, found by a model-run check of this fix. A run of 25 with no answer ended the asking, and a run could now be one broken account, since the listed ones are left out. Only 25 in a row end it now, and only at a host that has told of no account in that sweep. Elsewhere they have the sweep made again. Test: `TestABrokenAccountDoesNotEndTheAsking`.

All four tests were seen to fail without the fix.
