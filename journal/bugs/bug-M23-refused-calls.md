# M23: refused calls made an account active

**Found by** a model-run check of repair.

**How it showed.** While a proxy answered all of a host's calls with 403, its taken-down account was announced as active, and a parked commit went out.

**Cause.** With no answer at all, the zero status was returned, which reads as active. Parked commits stood in for the missing head, and so for the status too.

**Fix.** That case has its own error. Parked commits stand in only while the account is active anyway, and never for a second answer.

**Tests.** `TestRefusedCallsMakeNoAccountActive`.
