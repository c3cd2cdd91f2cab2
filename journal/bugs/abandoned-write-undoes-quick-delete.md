# An abandoned write undoes a deletion that follows within a second

**Found by** a model that tested the history of clients' requests. Of 100 deleted samples, 80 to 100 came back.

**Cause.** A gateway took every sender to wait for at least a second, and sent its write again past a deletion in that time. It never looked at the sender's connection.

**Fix.** A request whose sender has hung up passes no deletion. The second still holds for a sender that is not seen to hang up.

**Tests.** `TestAWritePassesADeletionOnlyWhileItsSenderWaits`.

## A hang-up that does not arrive

A load balancer or a cut can keep the hang-up from the gateway, so that second stayed open.

| option, on paper | outcome |
|---|---|
| No write passes a deletion that came after it began | Deleting a series that is being written would refuse the writes in flight, with no fault at all. |
| Acknowledge such a write, and drop what the deletion selects | It loses samples if the two ages are misjudged, and only one side of that error is bounded. |
| **The deletion waits first** | Chosen. |

A client's deletion now waits for 2.1 s before it begins. A write that had reached any gateway before the request is by then too old to pass, even after a pause too short to be noticed.
So only writes that came after the request can outlast it. `TestAWriteThatIsGivenUpUnnoticedPassesNoLaterDeletion`.

**Cost.** Each `delete_series` takes 2.1 s longer. One request may have many selectors.
