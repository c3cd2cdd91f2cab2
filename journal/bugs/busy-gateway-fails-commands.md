# A gateway that stood still for a second failed the next command

**Found by** a failure of CI, in the work that was [set aside](../set-aside.md).

**Cause.** After a pause a gateway refuses commands, since their senders may have given up. The command passed that on, although it was still waiting.

**Fix.** A command repeats itself after that refusal, for its first ten seconds.

**Test.** `TestACommandIsRepeatedAfterAGatewaysPause`.
