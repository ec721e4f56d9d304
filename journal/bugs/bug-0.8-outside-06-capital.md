# outside/06: a capital leaves a private relay open

**Found by** a model-run check, in `finds-0.8/outside`.

**How it showed.** `plans set Anonymous --connections 0` succeeded, and made a second plan.

**Cause.** Names are compared exactly.

**Fix.** A plan's or key's name is refused if it differs only by case from `anonymous`, or from one in force. Names that already exist side by side keep working. The check is the admin API's, so two such names that are made at the same moment both pass.

**Test.** `TestASlipInAPlanOrKeyIsRefused`. The case holds.
