# A second reading of the last changes

A model-run review read the last changes before the sixth release against the promises, and staged what they overlooked.
Each find repeated on the unchanged program, and passed with its trigger left out.

## Finds

| Trigger | What happened | Fix |
|---|---|---|
| A stranger sends a new account's earlier commit, and the relay restarts within 30 s | A needless `#sync`. The new reader refused what it had inherited at once, and had never had the audit log read | It disputes the account first, and refuses 4 s later. The first reader's 30 s would have delayed every repair after a restart |
| A former host sends commits of which the first is over 72 hours old, and the reader changes | No `#sync`, though recent commits were lost. The run was judged by its lowest rev | A run that reaches into the replay window counts from the start of that |
| Two consumers with poor links of their own, on an edge that has more than its share | 1,394 of 2,000 healthy narrow consumers were closed in 10 s. With one poor link, none | The crowd is spared while nobody waits for the edge and the largest consumer is prompt. None is closed now. The thinning of a real overload was not run again on separate machines |
| On two cores or fewer, the program is started by a link, or by the loader, or its file is replaced as it starts | It took the name of the link's target, or did not start, or ran the other file | It executes again only the running file, by the name that it was started with. Otherwise it does without the slack |
| A node restarts after over 5 s, while two consumers of one edge stay 2 s late | In the model of intake, hosts of 1.65 MB/s lost 0.13 s each second, for good. A host that has returned is left out of the estimate of the network's rate, so its own pace stayed at 1.38 | A slip that alone has held backlogs for 10 s is passed over (20194acf). That has a test of its own, and the two were not staged together |

Three more were only read, and were mended: a voter's snapshot waited behind a learner's, the lag that a drain allows could demote an edge, and deaths could fill a voter's disk.

## What held
- Commits that come up to three minutes before their key or their move go out with no `#sync`, with or without a restart between.
- The second execution keeps an ignored `SIGHUP`, the process id and a clean stop. A deleted file goes on. The unit's filter of system calls was only read. The program has always needed Linux.
- Polling ahead changes when the directory is asked, and not what the fence admits. A record that is sent ahead counts only with the ordered checksum. Both were only read.
- Consumers that rejoin: 286 of eight kinds, twice 12 s away, with two redactions, on edges of one core at 1,200 commits/s. The checker was clean.
- Seeds 9,300,001 to 9,301,200 of the accounts' oracle, and 7,100 to 7,102 of the random faults.

## What is left
- While most consumers are late, large hosts that have returned still lose ground. To count their bytes would let a backlog whose dates are close together go around the budget.
- A new reader's 4 s are enough for about 30 audit logs. A stranger with more accounts set aside could still cause a `#sync` for a new one, until [refusals came to wait for the log](waiting-for-audit-logs.md).
- Kept records are dropped once too few stores are both up and not full, which fe87adbb looks for every 25 ms. So with one store of three full, even a short absence of another costs a whole import. That was only read.
