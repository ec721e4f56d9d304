# What an old disk restated overruled the cluster

**Found by** a model-run check of the core. A disk from before the upgrade ran alone, and then rejoined. The crawl was closed again, a removed host was read, and 21 of a banned host's 23 waiting commits were dropped.

**Cause.** A [restatement](bug-core-07-rulings-from-before-the-upgrade.md) is stamped when it is made, which was after that disk's jump, and so after the cluster's reversals.

**Fix.** It now carries the head at which its state moved to version 7. A state that moved later knew more, and only stores it. Any recorded reversal overrules it, whatever the stamps, and it reverses nothing. To give it an early stamp was rejected on paper: two histories could give one stamp to two rulings, and the sixth release recorded no reversal of these kinds.

**Its check** first started the old disk on its old program, whose jump put its head above the cluster's. So a restatement now applies only to a state that reached version 7 in a restore, which is all that it is for.

**Test.** `TestWhatAnOldStateRestatesOverrulesNothingLater` (upgrade).
