# M21: a host that was imported again had a random start

**Found by** a model-run check of repair.

**How it showed.** After `hosts import`, `remove` and `import`, half of the quiet hosts had every live commit passed over, and the others had their old log relayed.

**Cause.** The row got a new cursor and kept its digest. Since [L11](bug-L11-imported-host.md), a live position's digest is its start.

**Fix.** A new cursor clears the digest, from format 5 on.

**Tests.** `TestAHostThatIsImportedAgainHasNoStart`.
