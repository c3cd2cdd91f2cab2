# A member that another build refused was told to check its secret

**Found by** a model that tested upgrades.

**Cause.** The server logged both versions and hung up, so the caller saw only EOF.

**Fix.** The server first sends a frame, from whose version the caller names both, also if that is 0.2.0. A server of 0.2.0 still just hangs up, so the hint now names the build too.

**Test.** `TestACallerOfAnotherBuildIsToldTheVersion` in internal/rpc.
