# During a repair, `topk(1)` showed two series for over 10 s

**Found by** a model that tested the manual's exceptions.

**How it showed.** With samples 2 s late, 17 of 12,000 looks 6 s back found other than one series.

**Cause.** A pass added a series at the last stored time. The next live evaluation did not know of it, so it wrote no marker. The pass that would have done so waited for the whole rule's back-off.

**Fix.** A pass leaves the last time until the next is stored, if that is due within a minute. It then ends what it adds in the same write. Two shards can still apply one write some milliseconds apart. [The design](../repair-by-times.md) has the options.

**Test.** `TestEveryTimeShowsOneResultWhileItsSenderLags`.
