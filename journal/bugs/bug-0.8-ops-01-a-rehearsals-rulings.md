# A rehearsal's redaction reached the real restore

**Found by** a model-run check (ops/01).

**How it showed.** A redaction was tried in a rehearsal. The real restore later used the same data folder, asked nothing, and erased all 21 commits of the account.

**The cause.** The bucket kept rulings by branch, and a store's file `rulings` did not. It lies outside `sequencer/`, so it outlived the rehearsal.

**The fix.** Each record of the file names the branch under which the store took it. A store gives, offers and uploads only branch 0, its relay's own, and the one that a restored state went on from. A start asks about the file's other branches as it does about the bucket's, also if the bucket was skipped or never got them. After `adopt-archive` the store finds that its branch 0 lacks some of the state's rulings, and takes them again.

| Where the branch is kept | Verdict |
|---|---|
| In the ruling, set by the state | It could never change, so a store's copy of an adopted ruling would always be a question. It also needs version 9 |
| Nowhere: look each ruling up in the bucket's branches | It would cover the folders of 0.8, but not a rehearsal whose keys cannot write, or a skipped bucket |
| **In the file's record** | Chosen. It is the bucket's own rule, and release 0.8 still reads the file |

**A lead with the same root.** An original that has never jumped stamps below its rehearsal. A backup of the rehearsal therefore served before it had the original's later rulings. A state that was on a branch now reads all of branch 0.

**Failed.** At first a restore looked only at the stores that it heard as it started. A model-run check had one join later, with a redaction that the bucket had lost, and nothing asked about it. The leader now looks at the files whenever it hears other nodes (`TestAStoreThatJoinsLateBringsTheRulingsOfItsBranch`).

**Cost.** A restore that is done twice in one folder, with rulings and no `adopt-archive` between, now asks about those. It did so already on an empty folder.

**Left.** A file of 0.8 names no branch, which the changelog says. A relay with no bucket has no branches: its rehearsal looks like a first try at the real restore, whose rulings must hold.

**Tests.** The first four in `test/regress/restore/branches_test.go`, and `TestAFileKeepsEachBranchApart`. They also showed that an answer which came just as the wait ended was told "no leader". It now waits a second for one.
