# Native histogram series within the limit took nodes to 1.7 times their memory

**Found by.** The model that tested stress.

**How it showed.** 170,000 series of 160 buckets, four samples each, took nodes of 256 MiB to about 430 MiB.

**Cause.** The limit on the log bounds the memory of new samples, if a sample takes no more in memory than in the log. But a series' first histogram, of 200 bytes in the log, got an appender of 2.5 KB. A late histogram stayed decoded, at eight times its size in the log.

**Fix.** A series keeps its appender only from its 16th histogram after a checkpoint. Before that the appender is made from the chunk each time. Late histograms are packed one by one. The report suggested weighing such series in the series limit, which would have refused series that fit.

**Test.** `TestNewHistogramsTakeAboutWhatTheyDoInTheLog`. The script peaks at 226 MiB, and a round takes 10 s where the report had 29.

**Cost.** The first 16 histograms of a series after each checkpoint decode the ones before them.
