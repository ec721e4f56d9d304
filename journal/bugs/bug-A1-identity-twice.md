# A1: one change of identity was announced twice

**Found by** `scenarios/directory-flow.yaml`, which failed at the release before too.

**How it showed.** After an outage of the directory, three of 90 accounts that had moved got two `#identity` events from the relay.

**Cause.** A lookup showed the move before the feed did. The feed's operation then left host and key alone, and so was taken for a new handle.

**Fix.** The leader remembers a change that a lookup has found, until the feed shows it or is a minute past it. That operation is no news, unless the feed has brought another of the account's with it.

**Cost.** None. An election between the two still repeats the event, as it does those of the last second.

**Tests.** `TestAChangeThatALookupShowsFirstIsAnnouncedOnce`. The scenario passes.
