# The race detector crashed in the ruler's tests

**Found by** CI, which refused fdae1c5c after the same commit had passed here. All that it kept of the output was a dump of registers, and `FAIL internal/rules/ruler`.

**Cause.** A dump of registers means a signal outside Go code. `rcx` held 0xc6a4a7935bd1e995, the constant of the hash that the race detector takes of a stack, and `rdx` an address at the edge of a mapping. That pointed at a broken shadow stack.
In Go 1.26.8, `unlockAndRun` in runtime/time.go gives ordinary timers a race context for each thread, but all timers of a `synctest` bubble a single one. A timer that is already due fires on the thread that reads its channel, so two threads can use that context at once. Go's issue 78156 reports such crashes.
Eight goroutines that read `time.After(0)` in a bubble, with none of our code, crashed in 20 of 20 runs on eight threads and in 0 of 20 on one. CI's output has no stack, so that this was its crash is an inference.

**Fix.** `bubble.Test` replaces all 119 calls of `synctest.Test`. Under the race detector it keeps the process on one thread while a bubble lives. The linter refuses the plain call.

**Not chosen.** Taking the ruler out of the race step would have left the other packages with bubbles exposed. `-cpu 1` for the whole step would have slowed the tests that have no bubble.

**Test.** `TestManyGoroutinesMayFireTimersAtOnce`, in the race step.

**Cost.** Under the race detector, bubbles meet fewer orders of goroutines. The plain run of the tests still has all threads.
