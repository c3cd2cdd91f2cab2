# One scrape was stored from both replicas

**Found by** the model that tested the clients.

**How it showed.** After an outage, two vmagents' samples of one scrape were stored a millisecond apart. Where the second was lower, `rate` counted the whole counter again. Sending a takeover twice did the same.

**Cause.** A new writer's late samples were stored unjudged from just after the other replica's last one.

**Fix.** A series records whose its stored samples are, as turns. Every sample, late or not, is judged against each neighbour that is not its own replica's, also across a stale marker. A sample that comes again gets its first answer.

**Test.** `TestWhatAPairHasStoredByThen` in internal/store ("a takeover is sent again", "the sample at the seam comes last"), and the model of senders in internal/store/pair, which [journal/pairs.md](../pairs.md) describes.

**Attempts and guesses.** Judging a repeated sample anew kept the spacing, but the model showed that it changed what was stored. It also showed that a shuffled backlog makes the interval look many times longer, so such samples are judged by the last even one.

**Cost.** A series of a pair takes about 550 bytes, up from 300. The rule of 0.2.0 is kept for the log entries that it wrote.
