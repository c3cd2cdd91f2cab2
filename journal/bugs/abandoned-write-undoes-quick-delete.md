# An abandoned write undoes a deletion that follows within a second

**Found by** a model that tested the history of clients' requests. Of 100 deleted samples, 80 to 100 came back.

**Cause.** A gateway took every sender to wait for at least a second, and sent its write again past a deletion in that time. It never looked at the sender's connection.

**Fix.** A request whose sender has hung up passes no deletion. The second still holds for a sender that is not seen to hang up.

**Tests.** `TestAWritePassesADeletionOnlyWhileItsSenderWaits`.
