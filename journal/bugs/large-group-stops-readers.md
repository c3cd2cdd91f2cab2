# A group that is too large to save stops its readers

**Found by** the model that tested rules. It was listed as inactive and healthy.

**Cause.** No part of a state over 16 MiB was saved.

**Fix.** It is saved without the alerts of its largest rules, which show an error. Those alerts are sent, but start afresh on another gateway.

**Tests.** `TestAGroupWithTooManyAlertsToSaveSaysSoAndHoldsUpNoReader`.
