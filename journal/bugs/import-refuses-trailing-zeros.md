# A log with zeros after its last record could not be imported

**Found by** the model that tested the changes to imports.

**How it showed.** 300 zeros followed the last record, as after a power cut. `import` advised starting Prometheus on a copy, but that takes the zeros for padding and repairs nothing.

**Cause.** [Such zeros count as damage](import-passes-zeroed-end.md), and all damage had one advice.

**A fix that fell short.** The error named the length to truncate the file to. The import still stored nothing of the whole folder.

**Fix.** Zeros from a record's end to the end of a file that ends within a page are cut off in the import's copy. All else is stored, and the command names the file.
A file with the record A and 300 zeros may have lost a record B to the power cut or to later damage, so the report cannot go.

| the segment | exit code | why |
|---|---|---|
| is the last | 1 | Nobody has heard of this loss yet. A restore does the same for a damaged part. |
| has a successor | 0, with a warning | Prometheus has restarted and gone on, as after one of its repairs, which pass too. |

**Open.** If later damage zeroes exactly the last whole records of a segment in which Prometheus once crashed, that is now a warning, where it was an error.
A damaged log is promised to stop the import, but this file equals one that a power cut left with nothing lost. It has since become [an error again](import-exits-with-0-after-a-loss.md).

**What else the folder could tell,** by reasoning alone. If the lost records held only samples that are in no full chunk yet, nothing: no file records a segment's length.
If one defined a series that was scraped after the restart, later samples use a reference that nothing defines, where after a power cut Prometheus would have defined it again.
That case could fail the import, but was not built. Sound logs have such references too, so it must pass over samples that blocks cover and series that a memory snapshot defines.

**Not chosen.** Taking the zeros in silence, as 0.4.0 did with a last segment.

**Tests.** `TestImportStoresAllOfALogThatEndsInZeros`, `TestZerosThatFillNoPageAreNotTakenForPadding`.
