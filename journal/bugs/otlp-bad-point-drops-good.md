# One bad OTLP point dropped the valid ones after it

**Found by** the model that tested clients.

**How it showed.** The first of 101 points of a gauge had an attribute named `地域`. The reply was 400 and none was stored.

**Cause.** Prometheus' translator leaves a metric at the first point that it cannot translate. It does the same for an empty attribute name, an exponential histogram with a scale under -4, and an exemplar with no value, which it meets between a histogram's `_count` and its buckets.

**Fix.** Every point is checked for those before translation, and a bad one is removed and counted in `partial_success`. Exemplars are counted and cleared, since none is stored.

**Test.** `TestABadPointCostsNoOther` in internal/write/otlp.

**Attempts and guesses.** None failed. The checks repeat what the translator fails on, so a new version of it needs a look at them.

**Cost.** One more pass over each point's attribute names, and each metric's name is built twice. Not timed.
