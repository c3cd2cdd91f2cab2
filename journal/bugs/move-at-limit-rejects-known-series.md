# A node's limit rejected series that had moved away

Found by the model that tested the leads.

**Cause.** The limit came before the redirect.

**Fix.** It passes over series that the shard will redirect.

**Tests.** `TestAFullNodeRefusesNoSeriesThatHasMovedAway`
