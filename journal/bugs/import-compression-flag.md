# An import passed over a record whose compression flag was flipped

**Found by** the second model that tested the operator's tools, as a lead.

**How it showed.** With that one bit changed in a record's header, the import lacked the record's samples and exited with 0.

**Cause.** The checksum of Prometheus' log does not cover the header. The compressed bytes then read as a record of an unknown type, which the library skips.

**Fix.** The check before the import takes such a record for damage. That also stops at a record type of a later Prometheus, whose samples would be left out too.

**What is left.** The same tester [zeroed the end of a log](import-passes-zeroed-end.md).

**Test.** `TestARecordThatLostItsCompressionFlagIsDamage`.
