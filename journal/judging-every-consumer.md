# The simulator judges every consumer

## The problem

A records feed began to open with a notice of progress, and the simulator's late consumers took that for a failure. They looked for their cursor for ever, and the run was clean. The checker took a consumer's part from its own record: with no cursor, it was owed what came after its last connection, and each new try moved that on. So the fault was of a kind: a consumer could shrink what it was owed.

In a drain no commit is timed, so consumers that were 26 s behind passed too.

## What now fails a run

| Fault | Before |
|---|---|
| A consumer never connects, even one that is owed nothing or never reads | Not seen |
| One with no cursor connects again and again, and gets nothing | It was owed nothing. Now only a fault or the scenario excuses a later start, and nothing excuses an empty one |
| One with a `read_rate` ends short, or is cut off with no error | It did not have to finish. Now the run waits for it |
| The witness of records gets progress in place of its last records | The comparison stopped at its last line, and its end was judged by the notice |
| One of an app's crowd gets no event | Not seen |
| A consumer is behind the first in a drain | Printed only |

## Lag in a drain

| Option | Verdict |
|---|---|
| The p99 of all consumers, which was printed already | One buried consumer among 300 does not show in it |
| Each consumer's own p99, against the scenario's limit on latency | Chosen. A scenario with `p99: 0s` judges no latency, and so no lag |
| Excuse a `read_rate` below the drain's mean rate | A drain comes in bursts, and a reader just above the mean is behind through no fault of the relay |
| Hold a slow reader to the lag that its rate explains | Only the mean size of its messages is known, which is off by more than 2 s over a long drain |
| Excuse it if a reader of that rate would be 1 s behind | Chosen |

The backlog that a run begins with is a drain too. One with no `backlog_span` looks like live traffic to the relay, so a scenario that gives a crowd a large one may now fail. None of those was run.

## Checked

With the old consumer and the new checker, `faults/mixed` fails with "late-records-0 never connected". With both new, `faults/mixed`, `segments`, `kill-all` and `zones`, `feeds` and `retention` were clean, once each on four cores. `feeds` failed once while other tests ran on the same cores: its consumers were 7 s late, and so met its redactions.
