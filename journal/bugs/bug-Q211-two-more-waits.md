# Q211: two more ways in which repair waited on a punctual host

**Found by** a model-run check of the fix for [L10](bug-L10-late-host.md), which caused them.

| How it showed | Cause | Fix |
|---|---|---|
| One account sent revs of an hour ahead every 5 s, and another's gap was never mended | The stream was never silent, and no commit dated it | Such a commit's own time dates it, unless the host's times have not matched its revs |
| After the relay was paused for 150 s, each repair at a quiet host took that much longer | The pause counted as an empty socket, so the next commit's age became the host's lag | A wait counts only since the process last ran. That goes for silence too |

**Failed.** One rule for the first case and for [M22](bug-M22-run-of-notices.md): events that nothing dates, at under four a second, do not end a silence. A stream that ran two minutes late behind a run of notices then lost its commit after 30 s (`TestCatchUp`).
So M22 stays open: the repairs of a host that sends nothing but notices, less than 15 s apart, wait for its next commit or its silence (`TestAHostThatSendsOnlyNoticesIsRepaired`).

**Tests.** `TestCatchUp`, `TestATimeOfSendingStandsInForNoRev`, `TestAPauseOfTheProcessIsNoWaitForAHost`.
