# G15: a store that was down was forgotten when another member moved to its address

**Found by** a model-run check of membership.

**How it showed.** An edge restarted, with its own folder, at the address of a store that was down. The store left `cluster status`, and a redaction said "erased" while the store still had the events.

**Cause.** The state writes a member off only for a new node at its address. The plan had a rule of its own, `Superseded`, which held for any node there. It also took a voter's seat, and hid that copies were short.

**Fix.** From version 5 on, `Superseded` holds only for a member that the state has written off. Before that the state does not say, and a replaced member that stayed would keep the version from rising, so the old rule holds during an upgrade.

**Not mended.** A down voter still loses its seat ([Y12](bug-Y12-seat-of-a-down-voter.md)), and a store can still be forgotten in this way after a restore ([Y31](bug-Y31-edge-at-an-awaited-address.md)).

**Cost.** A lost node whose address goes to another member needs `cluster remove`, like any other that is not replaced.

**Test.** `TestAMemberThatMovesToTheAddressOfOneThatIsDownReplacesNone` (sequencer/plan) fails without the fix. Its check of the seat gives `Voters` the whole view, which the leader does not.
