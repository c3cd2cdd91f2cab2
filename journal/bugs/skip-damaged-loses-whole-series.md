# `--skip-damaged` lost whole series

**Found by** a model that tested the bucket.

**How it showed.** Skipping a file with none of their samples lost 2,000 of 2,000 samples of some retired series.

**Cause.** A retired series' labels were only in the catalog of the file that followed its retirement.

**Fix.** From feature level 2, each catalog is saved a second time, compressed. A skipped file is replaced by its catalog, from that duplicate or from its stub. If there is neither, the command says that whole series go.

**Not chosen.** Taking the labels from an earlier state, since those are kept only for a day.

**Cost.** One more object for each file in which series retired. Its size at full load was not measured.

**Test.** `TestTheLossOfOneObjectCostsOnlyItsSamples`.
