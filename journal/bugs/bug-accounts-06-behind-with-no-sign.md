# accounts/06: an account that moved to a reference PDS stayed behind, with no sign

**Found by** a model-run check of accounts, on two reference PDSes.

**How it showed.** An account posted and moved while the relay restarted. Until its next write there was no `#sync` and no `desynchronized`.

**Cause.** The new host serves the imported head under the old key. The check was postponed for that, again and again, and only one of a check's many ways to wait told consumers.

**Fix.** One rule covers them all (`policy/overdue.go`). If a host has named a higher head, or an inactive status, and the account has not moved for two minutes, consumers are told that it is `desynchronized`. That holds whether the check waits, is postponed, or fails at the export. A postponed check is brought forward to that moment.

At first the relay's own long pauses counted too, and `TestTheHourlySweepFindsWhatAStreamLeftOut` got a needless status. After one, a check now has a minute to finish.

No `#sync` is sent of a head under a former key: P2 allows only the present one.

**Elsewhere.** A head in the future, an export that never comes, and [a stream that seems late](bug-chains-06-pause-in-a-backlog.md).

**Cost.** An account that is checked while its host runs over two minutes late, or is throttled, now gets that status and another when it is mended.

**Test.** Both rows of `TestAHeadThatDoesNotVerifyIsToldAsDesynchronized` fail without the fix.
