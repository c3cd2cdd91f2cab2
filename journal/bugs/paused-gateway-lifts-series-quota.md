# A paused gateway let any number of series in

Found by the model that tested tenants.

**Cause.** The silent home used up all the time, and a failure admitted everything.

**Fix.** The call to the home has its own timeout. What cannot be judged gets 503, which costs availability while a shard is down.

**Tests.** `TestAnOldCountAdmitsWhatFitsAndMakesTheRestWait`. None yet for standing in.
