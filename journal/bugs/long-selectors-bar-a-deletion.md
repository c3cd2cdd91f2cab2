# Another tenant's long selectors barred a deletion

It was among the README's known issues. A deletion got 503 if other tenants' deletions brought one of its shards over 8 KiB of selectors meanwhile.

**Cause.** A copy remembered a deletion either with its whole entry or not at all. To let another tenant's entry pass, it needs only whose the deletion was.

**Fix.** A copy keeps the tenants of its last 1,024 deletions, and the selectors of the last 8 KiB. One whose selectors are forgotten bars only its own tenant's deletions and writes. No format changes, since the primary decides before it logs.

**Test.** `TestLongSelectorsBarOnlyTheirOwnTenant`

**Cost.** Up to 80 KiB for a shard that has had so many deletions. A deletion that over 1,024 others overtake on one shard still gets 503.
