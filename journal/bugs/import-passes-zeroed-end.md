# An import passed over a log's zeroed last records

**Found by** the second model that tested the operator's tools.

**How it showed.** The records' samples were missing, with exit code 0.

**Cause.** [The earlier fix](import-passes-zeroed-pages.md) took zeros after the last page's last record for padding. But Prometheus pads only to the end of a page, and the log of one that runs or has crashed ends within a page.

**Fix.** Padding in a page that is not whole is damage, and [is reported](import-refuses-trailing-zeros.md). Zeros that begin within a record already failed its checksum.

**What no reader can tell.** Prometheus logs the records A and B in one page and stops cleanly, and exactly B's bytes are then zeroed. Or it logs only A and stops cleanly.
Both files are A and zeros to the page's end, and nothing else records the log's length. The second is every sound log.

**Test.** `TestZerosThatFillNoPageAreNotTakenForPadding`, which zeroes a log from each of its bytes on.
