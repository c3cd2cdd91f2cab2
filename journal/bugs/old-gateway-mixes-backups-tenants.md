# Through a gateway of 0.4.0, backups still crossed tenants

**Found by** a model that tested the operator's tools.

**How it showed.** During a rolling upgrade, `backup --tenant shop` recorded no owner, and `restore --tenant shop` loaded the default tenant's data. Both exited with 0.

**Cause.** The commands learned whom they were for only from the gateway.

**Fix.** Where the gateway does not say, they go by their own `--tenant`. A backup that names nobody says where it went.

**What is left.** Such a gateway does not tell that a token is bound. With one and no `--tenant`, the commands behave as those of 0.4.0 do.

**Test.** `TestWhoGetsWhatOfABackup`.
