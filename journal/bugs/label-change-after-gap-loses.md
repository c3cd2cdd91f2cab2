# A change of a label just after a gap loses samples below the quota (open)

**Found by** the model that tested clients. A Prometheus with 7,000 series under a quota of 10,000 lost 3,005 samples after three failed scrapes. Under 0.4.0 it lost 4,005. A pair is also refused if a label changes about 15 s after one replica has lost the target.

**Cause.** A series' last gap is taken for its interval, so the old series do not count as due. The pair's case is not traced.

**Attempt.** `guessPast` read the samples of a series whose last two gaps disagree. A single sender then stored 42,000 of 42,000 in one run, but pairs were not mended. It had neither the full suite nor a tester, and is not merged.
