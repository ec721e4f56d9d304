# A refusal waits for the audit log

## The problem

A commit that is refused for its host can cause a `#sync`: if it came from the account's former host, the chain began too late. Anyone can copy a rev, so the leader reads the account's audit log, ten a second, and believes a refusal for which it has none.
Ingest gave it a fixed time for that: 30 s at the first reader, and 4 s at a later one. A stranger with more accounts than fit into that time was believed.
`TestAStrangerWithManyAccountsCausesNoSync` has 600. It failed after a restart, as a review had said, and also with no restart, which nobody had noticed.

## The rule

The leader's reply to a dispute lists the accounts whose logs it has yet to read. Their commits are refused without their revs, and stay set aside. The first probe that finds the log read has them refused again, with their revs. The 4 s are gone.
The refusal follows that reply within one batch. If the leader changes just then, it is believed, which errs towards a `#sync`.

| Option | Why not |
|---|---|
| A longer time, or one that grows with the count | Other hosts share the leader's pace, so no reader can know it |
| The leader sends an early refusal back in its receipt | The same batch records it as refused. A reader that then dies would lose a `#sync` that is owed |
| Let the frames go with no refusal at all | Built first, and it passed the staged test. It was longer, and broke the rule that an event has a claim before it is read again |
| Hold the frames until the log comes | They fill the host's share of the buffer, and pause its own accounts |

A directory that answers "not found", or fails five times for an account while it is otherwise well, has no log to give, and the refusal is believed.

## What is left

- Beyond a host's 1,024 accounts that can be set aside, a refusal does not wait, since it would hold that host's cursor. The promises say so.
- Readers take the leader's ten logs a second in no order. Strangers with over 36,000 accounts could delay a former host's refusal beyond the hour in which it counts for a chain that has begun. That was only read.
