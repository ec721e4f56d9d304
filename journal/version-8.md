# Version 8

The seventh release is ee316e5b. A rolling upgrade starts only from there, and the data of every earlier release still opens. The rule is that of [version 7](version-7.md), one step on.

## The rule

1. While the ledger's version is below 8, a command does exactly what it did in ee316e5b, bugs included, and stores the same bytes. Code in `sequencer/state` asks `Reached(model.Version8)` at the one place where a rule differs. An old rule that only old logs need goes to its package's `earlier.go`, or for accounts to a file named for its last version, and stays out of the way of today's rules.
2. A new command, or a new field of a command or a stored row, is omitted when empty and is set only at version 8. An old voter stops at a field that it does not know. A struct that is written as an array must be behind a pointer to be omitted.
3. A new call between nodes, or a new layout of a file or object, is used only once the view shows version 8. Until then a node can go back to ee316e5b.
4. What the old rules left wrong is mended at the step to 8 if that is cheap, and otherwise by the leader in pages afterwards.
5. A fix that changes only what a node proposes, reads or deletes needs no gate, and applies at once. No work that ran at version 7 may wait for version 8.
6. Nothing outside `sequencer/state` asks for a version below 8. A leader moves older data to version 7 before it serves, so every role may take that for granted.

`make upgrade` checks rules 1 and 2 by replaying the logs of ee316e5b's own tests on both programs, and rule 3 by rolling a cluster from it under load.
