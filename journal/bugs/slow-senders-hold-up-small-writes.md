# Steady slow senders held up everybody's small writes

**Found by** the third model that tested senders. The fix of [stalled-senders-still-stop-writes](stalled-senders-still-stop-writes.md) had caused it.

**How it showed.** 40 senders sent 900 KB bodies at 100 KB/s to a gateway of 512 MiB. A prompt sender's 60 KB writes waited up to 11 s, and 31 of 83 slow requests failed.

**Cause.** A body that found the lobby full waited for others to end, and so for their senders. The slow ones counted as small and had not stalled, so none gave way. With all half read, one at a time could move.

**Fix.** No rule for sharing memory can serve more half-read bodies than fit in it. So the lobby keeps bodies in chunks, and from half of its room on one goroutine moves the slowest to unnamed files.
If the disk fails, the slowest are refused and their chunks freed at once. No body waits for another's sender. The four rules are at the top of internal/write/route/lobby.go. The queue, the further room and the class of small bodies are gone.

The script's longest prompt write took 0.1 s, and 160 of 160 slow ones got 204. With 200 slow senders and 300 that stall after 2.5 MB and reconnect, prompt writes of up to 3 MB took at most 0.2 s, and 800 of 800 slow ones got 204.

**Test.** `TestTheLobbyKeepsItsRulesAmongMixedSenders` is a seeded model of prompt, steady and stalling senders, on a disk that is sound, full, hung, slow or at its limit. Also `TestMoreRequestsMayGrowThanCanStepAside`.
`TestAStalledBodyIsCutOffForAnother` expected one of two stalled bodies to be cut off, and now both fit. It has a gateway without a usable folder, and also checks that the other writes succeed. That version failed 1 of 48 runs for a tester, since its other body never lacked room and the cut depended on a race. The stalled body is now the larger one, and the others may be refused until it has stood still for a second. 144 runs passed.

**Attempts and guesses.** The first version made `TestSlowSendersAreAllServed` fail now and then. The old lobby had spread the bodies out. Now a hundred ended together, all had to grow, and those that found no room to step aside got 503.
Such a request now keeps its share and waits for an overdraft. Letting requests write their own files was considered and left, since a hung disk would keep their memory.

**Cost.** Every body is copied once more, is read 16 KiB at a time, and takes a lock for each full chunk. Not timed. A gateway's folder may hold 1 GiB more, and writes 1/32 more of its memory.
With a failed disk and a full lobby, slow senders get 503 and others wait up to 1 s for room. A body over the limits waits for a share before it is found to be so.

**The model was checked** by switching off 13 parts of the fix, one at a time. It failed for eight. It passed without the wait for the disk, the bound on that wait, the cut of stalled bodies, the largest body's freedom to grow, and the refusal to read from a disk that is known to hang.
Each of those now fails a test in lobby_disk_test.go.
