# A healthy pair lost samples of a series that appears for single scrapes

**Found by** the model that tested senders. 0.2.0 is right in its script.

**How it showed.** At 15 s, one replica alone saw a series once, 38 s after the other had. Its sample got 202 and was never stored. Other series stayed in answers for five minutes after their markers.

**Cause.** Markers were left out of a replica's pace, so the gaps between appearances passed for the interval. A series that came back from retirement took the same gaps from its stored samples.

**Fix.** A gap with the replica's own marker in it does not count. A single scrape's marker enters the pace if it keeps the beat, so that such a series goes on showing its interval.
The markers were mended by [another fix](pair-erases-true-marker.md).

**Tests.** `TestTheGapsBetweenASeriesAppearancesAreNotItsInterval`, its twin for a retired series, and `TestASeriesThatComesAndGoesKeepsItsMarkersAndSamples`. Of 8,000 worlds of the last, none lacks a sample, and 228 do under the rule of 0.2.0.
The first 12,000 worlds of the model of senders have no new failure.

**Cost.** Four bits for each replica in a checkpoint, and eight bytes in memory.
