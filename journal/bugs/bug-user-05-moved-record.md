# A record that a commit left out never came (user/05, t-ops/09)

**Found by** a model-run check that used the relay as an app would, on reference PDSes.

**How it showed.** A commit moved a record without its block while the host's calls failed. The app kept `{}`.

**Cause.** The commit went out after 10 s, and nothing noted a debt.

**Fix.** A batch lists the commits that lack a record, and their accounts owe their records. Refusing the commit would have lost a valid one behind a `#sync`.

**Elsewhere.** A model-run check found that kept records lacked those which one commit repeats beyond the live feed's bound (t-ops/09). Their account now owes them too.

**Test.** `TestARecordThatACommitLacksIsOwed` and `TestARecordThatOneCommitWritesToManyPathsIsKeptUnderEach` failed on 1879d136. The cases of both finds hold.

**Cost.** One export for each such commit.
