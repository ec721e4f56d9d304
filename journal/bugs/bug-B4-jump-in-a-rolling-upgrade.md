# B4: a slow disk made the seq jump in a rolling upgrade

**Found by** a reading of the fix for [W2](bug-W2-seqs-given-out-twice.md), after `make upgrade` had failed now and then on a busy machine. Those runs' output is lost, and 22 more rolling upgrades under load all passed, so this may not be the only cause.

**How it showed.** One of three voters took 1.5 s for each sync. The leader, still on afaf386, was stopped, and its successor jumped, in three runs of three.

**Cause.** Below version 5 a voter vouches only with an acknowledgement and a heartbeat of the new term. A leader that hands over and stops sends no such heartbeat, so the slow voter's word was needed. The roll call gave it one second.

**Fix.** Below version 5 an undecided roll call waits 10 s. To count the old leader's last heartbeat would have brought W2 back.

**Cost.** During an upgrade, a jump waits 9 s longer if a voter has only just died. At first it also waited for one that had long been down, at each restart, as a model-run check found (Q54, `TestNoWordIsAwaitedOfAVoterThatIsDown`).

**Test.** `TestALateWordDuringARollingUpgradeCostsNoJump` (role/sequencer) fails without the fix. With the slow disk, three runs of three now make no jump.
