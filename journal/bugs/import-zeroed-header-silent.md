# A zero in place of a record's type ended an import silently

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** 5,040 of 6,000 samples were stored, with exit code 0.

**Cause.** In the last page a type of 0 passed for padding, whatever followed. [An earlier fix](import-damaged-length-silent.md) had looked only at lengths.

**Fix.** Padding must be all zeros, and a torn record must hold no whole fragment.

**Test.** `TestAWrongHeaderIsNotTakenForATornRecord`.
