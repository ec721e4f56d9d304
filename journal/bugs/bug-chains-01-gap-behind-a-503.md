# chains/01: a gap stayed open while a host's calls gave 503

**Found by** a model-run check of commit chains.

**How it showed.** The stream worked, and an account had a gap and ten valid commits. After six minutes consumers had none of them.

**Cause.** A retry waited for a pause in the host's failures, and each sweep or other check moved that on. The 90 s of patience were looked at only after a call.

**Fix.** A retry waits once. With commits parked, any wait at a failing host ends when the patience does, and the parked commits then go out behind a `#sync` (`repair/patience.go`). The first attempt still missed the two minutes, since the next check could come 22 s after the patience had ended. It is now due at that moment.

**Elsewhere.** Exports had the same wait. So had a long `Retry-After`, which is still obeyed: the host is not called.

**Cost.** A host that asks for over 90 s has its gaps mended by the signed commits alone, with no export verified.

**Test.** Both rows of `TestAGapIsMendedInTwoMinutesThoughEveryCallFails` fail without the fix.
