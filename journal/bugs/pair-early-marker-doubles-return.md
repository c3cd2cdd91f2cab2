# A pair stores a returning series' first scrape twice after an early marker

**Found by** the model that tested this round's fixes of pairs. It is open.

**How it showed.** At an interval of 15 s, a series had one scrape and a stale marker 4 s later. When it came back three minutes later, both replicas' first scrapes were stored, 5 s apart.
The code before the fix that keeps absences out of the interval was right in this case. Of that model's grid of 108 timings it doubled 70, and the code after it 88.

**Cause.** While a replica has no interval, `note` takes a marker for its next scrape, as Prometheus' is. The interval is then 4 s. The long gap that follows used to count against that, and lost samples elsewhere.

**Failed attempts.** Each cured this case, and broke `TestASeriesThatComesAndGoesKeepsItsMarkersAndSamples`.
- No marker gives a first interval: seed 48 fails.
- An interval that rests on one marker is forgotten when the series returns: seed 395 fails.

Up to the return, a target that is scraped every 4 s sends the same samples, and its two that are 5 s apart are different scrapes. Only later samples tell them apart. To wait for those was not tried.

**Test.** `TestKnownAnEarlyMarkerDoublesAReturningScrape`.
