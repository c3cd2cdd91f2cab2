# A pair left a hole unfilled, and hid samples when both stopped

**Found by** the models that built the pairs, which listed it as known.

**How it showed.** After both replicas had missed scrapes together, a standby's sample was left out where the writer had a hole. If both stopped, what was held was in no answer for 15 minutes.

**Cause.** The estimate of the interval fell slowly, and a gap was marked as no hole by the estimate of that moment. Only retirement released samples.

**Fix.** A gap that divides the estimate replaces it at once. The series keeps its widest recent gap, and compares that with the interval when a late sample comes. The [primary's release](pair-last-samples-held.md) does not need either replica to be heard.

**Test.** `TestWhatAPairHasStoredByThen` in internal/store ("the writer misses a scrape after both have missed many", "the series ends with no marker"), and the model of senders in internal/store/pair, which [journal/pairs.md](../pairs.md) describes.

**Attempts and guesses.** The model at first asked only for a stored sample within an interval, which a hole of one scrape satisfies, and so did not find this in the old rule.

**Cost.** That of the release.
