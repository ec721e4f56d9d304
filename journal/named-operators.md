# Named operators, and the audit

**The problem.** One password did everything, and the only trail was a line in the log of whichever node took the request. It named no person, and no restore brought it back.

## How a row commits with its change

| Option | Verdict |
|---|---|
| Commit the row after the change | A crash between the two leaves a change that nobody made |
| A field for it in each request and command | Eleven request types, and each new route could forget it |
| A tag on the call's name, in the transport | It would have changed what nodes of 0.7 parse |
| **Every method of the leader has a second form, which takes an act** | Chosen. The leader puts the act in the call's context, and `Commit` attaches it to the call's commands |

The node that takes the request draws the act's id, so a call that is repeated, or that commits several commands, leaves one row. After every route that succeeds, the node also asks the leader to store the act if it is missing. That one rule covers the changes that no command carries.

`TestAChangeAndItsRowOfTheAuditSurviveOrFailTogether` kills every node during bans, and compares the bans with the audit.

Each page of a host's takedown is a row. Only the first was logged before, but then a moderator who sends a cursor would leave no trace.

## Through a restore

A row is a ruling, and tokens are grants, as keys are, so neither needed a new way to be saved. One thing had to change. Every trial of a restore runs `skip-recovery` or the like, and so would leave a branch with a ruling. The next real restore would then wait for an answer about it. A branch that has only rows of the audit now causes no question.

Rows are never trimmed, and each store holds all rulings in memory. A script that repeats a command for years would show there. No limit was built, since a takedown that is repeated has the same cost already.

## Tokens

A node checks a token against its own copy of the grants. To ask the leader would make a revocation instant, but the dashboard and the metrics would then fail just when the leader does.

Wrong tokens do not count towards the lockout. Nobody can guess 130 bits, and a scraper with an expired token would otherwise lock its operator out.
