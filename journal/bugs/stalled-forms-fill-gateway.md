# Clients that stalled in a form or a header took a gateway to any amount of memory

**Found by** a model that tested the fixes for stalled clients.

**How it showed.** 900 connections that each sent 990 KB of a query's form, or of a header, took a gateway of 256 MiB to about 1 GiB.

**Cause.** Both are read before anything admits or charges a request, and only the file descriptors bounded their number.

**Fix.** The listener counts what each connection has read of an unfinished request. Those over 16 KiB share 32 MiB, and beyond that the oldest is cut off, with 503 if it is in a form.

**Test.** `TestRequestsThatStallOnTheirWayInGiveWayToNewOnes`.

**Attempts and guesses.** A lower limit on headers would refuse a long query by GET. Refusing the newest would let stalled clients keep long forms out for a minute.

**Cost.** One shared lock for each read from an HTTP connection, writes included. It was not timed.
