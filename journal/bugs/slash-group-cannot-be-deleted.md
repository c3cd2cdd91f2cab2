# A group named / cannot be deleted

**Found by** the model that tested use in the field. Its route gave 404.

**Cause.** The router takes that segment for a trailing slash.

**Fix.** The route takes the rest of the path as the name.

**Tests.** `TestAGroupMayBeNamedASlash`.
