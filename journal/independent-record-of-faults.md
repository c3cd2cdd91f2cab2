# An independent check of seals, and a record of clients under faults

A model that wrote none of the code under test did this.

## Seals

[Seals](outages.md#starting-after-a-careful-stop) came with a rule in `fence`: a new leader changed a view of two once it had heard all nodes but one.
These cases were forced in `internal/write/sim`, with no gateway as a witness. In each, a shard went on without an acknowledged write.

| case | in the fault model | what was done |
|---|---|---|
| The controllers commit a view of two and go down before any node hears of it. A node is sealed, restarts, acknowledges writes in the view of three, and gets its sealed folder back. | yes | A seal counts only once its view has opened. A random mix of such faults failed 6 of 3,000 seeds before, and none of 12,000 after. |
| One copy is cut off, the other goes on with a new node, and the controllers go back to before that node joined. | no, but 0.3.0 waited | The rule was narrowed to restarts. |
| The same with a sealed copy (13 of 20 seeds), or with a known third node whose disk is then emptied (11 of 20). | no, but 0.3.0 waited | The rule was removed: none of 20. |

To those who are up, the last case looks just like a clean stop with one node missing. Asking the third holder does not help: it has its own folder, and was cut off while the shard went on.
So that start waits again, which is a known issue.
