# A log with zeros after its last record could not be imported by following the error's advice

**Found by** the model that tested the changes to imports.

**How it showed.** 300 zeros followed the last record, as after a power cut. `import` advised starting Prometheus on a copy, but that takes the zeros for padding and repairs nothing.

**Cause.** [Such zeros count as damage](import-passes-zeroed-end.md), and all damage had one advice.

**Fix.** The error names the length to truncate the file to.

**Still open, with no fix possible.** The import stops at first. A file with the record A and 300 zeros may have lost a record B of 300 bytes, or never have had one.
Taking it, as 0.4.0 did with a last segment, leaves B out in silence. A later segment proves nothing, since Prometheus goes on in both cases.

**Test.** `TestKnownZerosAfterTheLastRecordMustBeCutOff`, which also follows the advice.
