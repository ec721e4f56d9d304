# Version 7

Many fixes change what a committed command does. In a rolling upgrade, voters of 1879d136 and of this tree apply one log, and after a crash this tree applies entries that 1879d136 committed and has already served. Either way the two must reach the same state and the same seqs.

## The rule

1. While the ledger's version is below 7, a command does exactly what it did in 1879d136, bugs included, and stores the same bytes. Code in `sequencer/state` asks `Reached(model.Version7)` at the one place where a rule differs.
2. A new command, or a new field of a command or a stored row, is omitted when empty and is set only at version 7. An old voter stops at a field that it does not know.
3. A new call between nodes, or a new layout of a file or object, is used only once the view shows version 7. Until then a node can go back to the old program.
4. What the old rules left wrong is mended at the step to 7 if that is cheap, and otherwise by the leader in pages afterwards.
5. A fix that changes only what a node proposes, reads or deletes needs no gate, and applies at once. No work that ran at version 6 may wait for version 7: the last upgrade left gaps unmended for as long as one member was down (V30).

## What was not chosen

A frozen copy of the accounts' rules, as `accounts/legacy` is for version 5, would leave the new rules free of gates. But it is 3,000 lines that differ in a few dozen, and storage, hosts and debts would need copies too. The last copy is also why repairs waited through that upgrade: the frozen rules took another kind of finding.

## How it is checked

`make upgrade` rolls a cluster from 1879d136 under load, with each program leading the other. It also runs that release's own tests of the state with a recorder, and replays their logs on both programs. The states must be the same bytes at every 50th entry, and each command must encode again as it did.

The roll failed at its first run. A new field was marked `omitzero`, which the encoder ignores for a struct that is written as an array, so every piece of a resync stopped the old voters. The check of the encoding was added then, and failed on that field too. Such a field must be a pointer.

The roll's last assertion, that seqs are consecutive until the upgrade, was written for version 5 and failed from version 6, where records already take seqs. From 1879d136 it allows such steps throughout. A jump would be millions.
