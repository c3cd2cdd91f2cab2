# `retention --tenant` deleted every tenant's samples

Found by a model that tested the tools. With the default tenant's name, another tenant lost 500 samples.

**Cause.** Routes for the whole cluster accept the default tenant's header, which a proxy may add, and the command did not look at the flag.

**Fix.** `retention` and `accept-loss`, which discard all tenants' samples, refuse `--tenant`.

**Tests.** `TestCommandsSeeWhatATenantsRetentionHides`
