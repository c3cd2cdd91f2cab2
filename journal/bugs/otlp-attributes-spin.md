# An OTLP point with very many attributes took quadratic time

**Found by** the model that tested under stress.

**How it showed.** One point with 100,000 attributes kept a gateway busy for 29 s after its sender had hung up, and other writes waited for its memory.

**Cause.** The translator's label builder searches its list for each attribute, and the limit of 128 labels was checked only afterwards. A resource's attributes went the same way. The translator also nests one error in the next for each metric that it refuses, so the text for many delta metrics was quadratic too.

**Fix.** A point with more than 256 attributes that have values is rejected before translation. Such a resource loses only its `target_info`. Metrics that the translator would refuse are removed first.

**Test.** `TestABadPointCostsNoOther`, `TestAResourceWithManyAttributesKeepsItsPoints` and `TestOnlyTheFirstUnusableMetricIsDescribed` in internal/write/otlp.

**Attempts and guesses.** A bound of 128 would refuse a point whose attributes fold into fewer labels. Empty attributes make no label, but cost the builder as much, so many of them are removed and not refused.

**Cost.** None for a point that can be stored, unless over 256 attributes fold into 128 labels.
