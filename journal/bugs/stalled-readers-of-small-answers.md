# Clients that stopped reading ordinary answers took a gateway past any limit

**Found by** the model that tested stress, as a variant of [stalled readers](stalled-readers-fill-memory.md).

**How it showed.** 3,000 clients asked for 240 KB each and read nothing. A gateway with `--memory 256MiB` reached 694 MiB. With 3 MB of warnings in each answer it reached 880 MiB.

**Cause.** Answers up to 1/2048 of the memory were not counted, and nor were warnings. Since a socket's unsent bytes are limited, the kernel does not take such an answer at once.

**Fix.** Warnings and infos count. Answers over 16 KiB count with their buffer, in a pool of their own, so that they never wait for large ones. When it is full they wait, and stalled clients are cut off after 2 s.

**Test.** `TestClientsThatStopReadingOrdinaryAnswersAreCutOffToo`. The script's cases peak at 171 and 197 MiB.

**Cost.** Every answer over 16 KiB takes a lock and a few allocations, which was not timed. Among many stalled clients, others' answers can wait for seconds: the script's 3,000 took 121 s instead of 64.
