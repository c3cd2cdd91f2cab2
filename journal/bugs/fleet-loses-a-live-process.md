# The fleet script takes a live process for ended

**Found by** a test that failed now and then.

**Cause.** By reading: the script knew a member by its arguments, which a process lacks for a moment as it starts and as it ends.

**Fix.** It follows the process id of whatever it has itself started or signalled.

**Tests.** `TestTheFleetScriptWaitsForAProcessThatShowsNoArguments`.

With the fix, both tests of the script passed 40 of 40 runs on a loaded machine.
