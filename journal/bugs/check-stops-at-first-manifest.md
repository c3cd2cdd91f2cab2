# `restore --check` stopped at the first damaged manifest

**Found by** a model that tested the bucket.

**How it showed.** It named 1 of 3 damaged objects.

**Cause.** It returned the first error of reading a cut.

**Fix.** It reads every shard's head by itself, and checks the objects of the last readable manifests even if they make no whole backup.

**Test.** `TestACheckNamesAllDamage`.
