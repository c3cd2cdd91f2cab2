# A deletion with long selectors got 503 at every try

It was among the README's known issues, seen once. **The cause was found by** a model that tested the core.

**How it showed.** `{user=~"ID|ID|..."}` with 468 KB to 1 MB of UUIDs and no metric's name, on 1,024 shards, got 503 after it had been applied in part. No fault was needed.

**Cause.** A node's frame goes [in parts](long-deletion-kills-gateway.md), and all the parts had 5 s together. So the timeout cut a call that the node then committed.
The next round sent those shards the old fence, and took the deletion's own first try for another deletion.

Each shard with something to delete also kept the whole entry beside its prepared files. With 1 MB that took nodes of 1 GiB to 919 MiB.

**Fix.** Each part has its own 5 s, and a node's parts stop at the first error. Prepared files are named by a hash of the entry.
With 1 MB on three cores, the deletion got 204 after 73 s, other writes waited for at most 0.9 s, and nodes took up to 418 MiB. That is one run.

**A wrong guess** was that the nodes' logs were full. They took other writes throughout.

**Cost.** A round of a long deletion is no longer bounded by 5 s. A single part that takes over 5 s can still meet its own first try.

**Test.** `TestALongDeletionSendsNoEntryTwice`. No test covers the memory.
