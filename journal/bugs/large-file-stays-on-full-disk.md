# A file that fits neither disk nor memory stays on its node

**Found by** the model that made [full disks offload](full-disks-never-offload.md). **Open.**

**How it shows.** The file waits until others have made room. Nothing is lost. `TestKnownAFileThatFitsNeitherDiskNorMemoryStays` shows it.

**Cause.** An object is named by its hash, so it is whole before its upload begins. Writing its stub, and each replica's comparison with its own files, read it in any order.

**Not built.** The primary could cut the file by time into objects that each fit. But a replica would then need room to write the rest of its file, unless it adopted all pieces in one step.
