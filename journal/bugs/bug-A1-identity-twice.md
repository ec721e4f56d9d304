# A1: one change of identity was announced twice

**Found by** `scenarios/directory-flow.yaml`, which failed at the release before too.

**How it showed.** After an outage of the directory, three of 90 accounts that had moved got two `#identity` events from the relay.

**Cause.** A lookup showed the move before the feed did. The feed's operation then left host and key alone, and so was taken for a new handle.

**Fix.** The leader remembers a change that a lookup has found, until the feed shows it or is a minute past it. That operation is no news, unless the feed has brought another of the account's with it.

**Cost.** None. A new leader finds such changes among those of the last five minutes, by comparing their rows with the feed's last word. It did not at first, and random faults under a limit on requests showed the repeat in 6 of 10 runs of one seed.

**Tests.** `TestAChangeThatALookupShowsFirstIsAnnouncedOnce`. The scenario passes.
