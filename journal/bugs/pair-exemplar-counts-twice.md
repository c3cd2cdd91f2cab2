# A pair's equal exemplars counted twice if another lay between them

**Found by** a model that tested clients. The target gave no times, and one replica's clock was 9 s ahead. `query_exemplars` gave 40 for 20.

**Cause.** A table compares a new record only with its neighbours.

**Fix.** A read leaves out each record that has an earlier twin, and looks five minutes before its range for that. Changing what an entry stores would have needed a feature level. Such twins still take their memory.

**Test.** `TestTwinsCountOnceWhateverLiesBetweenThem` in internal/exemplar.
