# Version 9

The eighth release is 04992419. A rolling upgrade starts only from there, and the data of every earlier release still opens. The rule is that of [version 8](version-8.md), one step on.

## The rule

1. While the ledger's version is below 9, a command does exactly what it did in 04992419, bugs included, and stores the same bytes. Code in `sequencer/state` asks `Reached(model.Version9)` at the one place where a rule differs. An old rule that only old logs need goes to its package's `earlier.go`, or for accounts to a file named for its last version.
2. A new command, or a new field of a command or a stored row, is omitted when empty and is set only at version 9. An old voter stops at a field that it does not know. A struct that is written as an array must be behind a pointer to be omitted.
3. A new call between nodes, or a new layout of a file or object, is used only once the view shows version 9. Until then a node can go back to 04992419.
4. What the old rules left wrong is mended at the step to 9 if that is cheap, and otherwise by the leader in pages afterwards.
5. A fix that changes only what a node proposes, reads or deletes needs no gate, and applies at once. No work that ran at version 8 may wait for version 9.
6. Nothing outside `sequencer/state` asks for a version below 9. A leader moves older data to version 8 before it serves, so every role may take that for granted.

`make upgrade` checks rules 1 and 2 by replaying the logs of 04992419's own tests on both programs, and rule 3 by rolling a cluster from it under load.
