# ops/10: the public can try admin passwords

**Found by** a model-run check of the operator's tools.

**How it showed.** Behind the shipped nginx file, `/admin/..%2fx` gave 401 or 404 by the password.

**Cause.** nginx chooses a location by the resolved path, and the node by the escaped one.

**Fix.** The node answers 404, before any route, to a path that has a `..` segment once decoded. Only that can take a path out of `/admin/`. Encoded slashes alone stay allowed.

**Test.** `TestAPathThatDecodesToAnotherReachesNoGuard`.

**Cost.** None.

**Its check** found that `/admin/..#x` still reached the guard, since nginx ends a path at `#` and Go does not. Any segment that begins with two dots is now refused.
