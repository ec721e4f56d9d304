# Where the time goes

**The question.** At the target's size, what does each phase of the main job take beside its limit, and are the machines busy, waiting, or held up by a few? The relay alone needs 72 cores, and five copies of 100 M accounts, so one machine cannot tell. The smallest cluster that can is the target's nine machines, with 29 of 4 cores for the simulator. One run is decided on beforehand, on whichever machines come.
