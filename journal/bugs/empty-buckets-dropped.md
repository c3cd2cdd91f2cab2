# Empty buckets that a sender lists have no effect on answers (open)

**Found by** the model that judged the oracle against the promise of the same answer.

**How it shows.** Histograms are stored and evaluated without their empty buckets, and the oracle of the tests drops them too. Prometheus' engine takes a histogram that lists an empty negative bucket
for one with observations of both signs. So a quantile within the zero bucket differs by up to the zero threshold. `changes` and `==` also tell spellings apart there.

**Judgement.** That is short of the promise, for a sender that always lists such a bucket. Where the spelling varies, a Prometheus server pads samples to their chunk's layout, so it has no one answer.

**Why it is open.** No fix was tried. It needs each sample's own spelling in the store, which the stored data lacks. Evaluating padded spellings is what caused
[wrong sums](otlp-leading-zeros-sum.md) and [answers that changed with later samples](later-histogram-changes-the-past.md).

**Test.** `TestKnownAnEmptyBucketThatWasSentHasNoEffect`.
