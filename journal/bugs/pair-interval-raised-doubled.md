# A pair counted twice after its interval was raised

**Found by** the model that tested the clients.

**How it showed.** After a reload from 5 s to 60 s, up to six scrapes in a row were stored from both replicas. So were scrapes 15 minutes apart.

**Cause.** The estimate of the interval rose by half at each scrape. A series that retired between scrapes looked back too short a time to find its interval again.

**Fix.** The interval follows from each replica's five newest times. Two like gaps in a row make it, or the same gap in two replicas. A series that returns takes it from its stored samples of half an hour.

**Test.** `TestWhatAPairHasStoredByThen` in internal/store ("the interval is raised"), `TestASeriesThatRetiresBetweenScrapesIsStoredOnce`, and the model of senders in internal/store/pair, which [journal/pairs.md](../pairs.md) describes.

**Attempts and guesses.** The last stored gap alone was wrong after a change of replica, where it is as short as half an interval, so the median is taken.

**Cost.** None measured. The first scrape at a new interval can still be stored from both, since nothing shows the change yet.
