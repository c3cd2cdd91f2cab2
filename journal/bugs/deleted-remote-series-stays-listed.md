# A remote series with no samples left stayed in lists of labels

**Found by** a model that read the documents.

**How it showed.** Two deletions took a series' samples from both ends, and left a gap with none. `label/NAME/values` went on listing it, although `series` did not.

**Cause.** Applying an entry never reads the bucket, so a deletion ends a life at its own edge and not at a sample. Lists of labels go by lives.

**Fix.** If a file lists a life that has both ends from deletions, lists of labels go series by series and read that one's samples. A life with one true end has a sample, and is listed throughout like any life with a gap.

**An option that lost.** Tightening the life when the object is made again. The catalog may be in another file than the samples, and each replica keeps its own listing if that is wider.

**Cost.** Those look-ups are slower on such a shard, for ranges that meet that file, and may need the bucket.

**Test.** `TestLabelsOfARemoteSeriesGoWithItsLastSample`.
