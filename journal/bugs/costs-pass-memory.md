# `tenants/costs` took every member to 2.5 times its memory

**Found by** the model that tested the core. 0.4.0 has it too.

**How it showed.** With 2,500 metrics whose names have 16 KB, twelve requests at once took members of 256 MiB to between 591 and 772.

**Cause.** A node charged for each metric but not for its name, and the gateway charged nothing.

**Fix.** Nodes charge the names. The gateway charges the replies, and its request to the other gateways, as a look-up's memory until the report is made. The finder's requests now get 422, since 40 MB of names are over 1/8 of such a member, and no member passed 225 MiB.

**Cost.** A report can get 422 or 503, as any look-up can. Counts for quotas stay uncharged on the gateway, so that queries cannot hold up writes. Their replies have one size for a tenant.

**Test.** `TestTheNamesInAReportOfCostsCountAsAQuerysMemory`.
