# t-ops/04: an imported ban of a domain cannot be lifted

**Found by** a model-run check of the operator's tools (`t-ops`), at 04992419.

**How it showed.** After `hosts import` and `domains unban`, the domain's hosts stayed banned.

**Cause.** The old relay's lists call a host banned for its domain too, and the import made that a ban by name.

**Fix.** `/admin/pds/list` says which hosts are banned only for their domain. Guessing that from the list of domains was rejected, since a host that is banned both ways would come back. So an import from release 0.8 still bans them by name.

**Test.** `TestAnImportedBanOfADomainCanBeLifted`.
