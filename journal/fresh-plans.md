# A backfill is as new as the feed

## Plans were older than the feed

**Problem.** An app that added an account to its open stream, and then backfilled it, lost 8 records of 10. A plan waited only for the head of 4 s earlier, and the keeper writes a file each second. After a `sync` it gave the copy from before the gap, 15 times of 15.

| Option | Verdict |
|---|---|
| Document a wait of a second | It is no fix, and a slow keeper breaks it |
| Wake the keeper for each plan | Any stranger could then make it write tiny files without pause |
| Serve the last second from the log | It is what lookups will need, and a second path for every block |
| Wait for the head that a barrier gives at the request | Chosen. It deletes the leader's list of recent heads |

The price is a wait of up to about a second on a busy relay, during which the plan holds one of the 32 places. Later pages of `listReposByCollection` do not wait, or a listing would give one page a second. Its first page does, and the files only move on.

**`lacking` with `dids`** reads their debts before the wait and after it. One reading afterwards would miss a debt that was paid just beyond the tip. A debt that both begins and ends between the two is from after the request, and the stream carries it.

**Unknown fields are refused,** all of them, since any may be a filter. The three stock clients send only the lexicon's.

## One host held up every backfill

An export may take five minutes to begin, since some hosts build it first, and the import waited for that twice. It now allows 30 s, and leaves the account to the log, which still allows five minutes. That alone gave 60 to 90 s with three accounts: each failed try cost the host's patience only a third of its time, and tries that had begun were awaited. Now tries that fail side by side cost their time once, and a host that is given up has its open tries cancelled. With 1, 3 and 20 hanging accounts, plans are served within 45 s, and the log names the host.

An export that trickles at just the least rate can still hold the import for 15 minutes.

## user/01 came back

It showed in one run of five on loaded cores. The first fix counted an account with no head at its event, if records were kept. But the leader chooses what to keep at its first tick, so on loaded cores a host's events could come first. The account's check never ends, since the reference PDS serves an imported head under the old key, and a sweep lists no account that is under check. Starting without `--keep-records`, and adding it later, shows it every time.

The leader now compares states: every four seconds it gives a debt to each marked account that has no head. A rule in the state machine would have needed a gate, and a walk over the marks at the start of keeping as well.

## Smaller ones

- **An early seq.** A cursor among imported rows is taken while collections have only been added, since all later rows follow it.
- **A first second.** Until the leader had heard a node's `--keep-records`, that node answered 501, and said that it ran without the flag. It now waits.
- **soak/03.** A saved cursor of a listing that a restore has undone begins again, as a plan's does.
- **public/06.** An account that only its host's list names has its status asked for before its export is taken, in the import and in the log. A host is spared that once its list has called any account inactive, as a large one's soon does. To ask for each would halve the import at a host that limits its calls. A first version asked about a host's first 100 accounts and one in 20 later, which left a wrong answer for the rest.

The tests are in `test/regress/backfill/fresh_test.go`.
