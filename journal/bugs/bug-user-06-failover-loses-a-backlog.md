# user/06: the failover recipe loses what the first relay was behind on

**Found by** a model-run check of what apps do.

**How it showed.** An app that went two minutes back at the second relay lacked 537 of 802 posts.

**Cause.** A cursor says when a relay sequenced an event, and nothing of how far it has read each host.

**Fix.** The recipe now compares states: on the whole feed with the second relay's `listRepos`, and on the records feeds by a new copy. A time up to which every host has been read was not chosen: one offline host of 30,000 would hold it back for the whole window, and it would not cover [user/07](bug-user-07-failover-leaves-half-an-account.md).

**Test.** `TestTheFailoverRecipeFindsWhatTheFirstRelayOwed`. The program is unchanged, so it passes on the old one too. The case follows the old recipe, and skips itself now.

**Cost.** A failover takes a listing, or a backfill.
