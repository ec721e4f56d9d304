# t-ops/02: a repeated import put indigo's limits back on a known host

**Found by** a model-run check of the operator's tools.

**How it showed.** An operator cleared an imported limit, and repeated the import as the manual says. The limit was back, and new accounts were held.

**Cause.** An import filled in any limit that a host lacked, known or not.

**Fix.** From version 7 it sets limits only on the hosts that it adds. Its other effects on known hosts are bans, as documented.

**Cost.** An import with the old relay's password no longer brings limits for hosts that an earlier one added without it.

**Test.** `TestAnImportSetsNoLimitOnAKnownHost` fails without the fix.
