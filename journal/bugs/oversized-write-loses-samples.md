# An oversized remote write got 400 and left valid samples out

**Found by** the model that compared the documents with the promises. docs/limits.md listed the cases as limits.

**How it showed.** With 400, the gateway left out a series that was over the limit by itself, series whose symbols came after very many or after the series, symbols that a failing disk did not take,
all after 256 pieces, and all after compression that referred far back.

**Cause.** The body was read once, through a window, and a piece was made of whole series and all short symbols. Whatever did not fit that was dropped, so as not to hold the sender up.

**Fix.** The body goes to a tape that can be read anywhere: compressed pages, in memory and then in a file. A series is cut into items of a few thousand samples, and a 2.0 piece gets a table of only its own symbols.
So any valid sample fits in some piece, and every other failure is a 503. A minute's time bounds the work in place of the count of pieces. Calls to the disk give up after 5 s.

**Tests.** In internal/write/remotewrite, `TestASeriesThatIsOverTheLimitByItselfIsStored`, `TestSymbolsMayBeManyAndComeLast`, `TestAWriteMayHaveAnyNumberOfPieces`, `TestCompressionMayReferBackAnyDistance` and
`TestAGatewayWithNoDiskStoresAllOfAWriteOrRefusesIt` all failed before. The last replaces a test that required the loss. `TestPiecesStoreWhatTheWholeWould` is the slow twin.

**An option that lost.** 503 for every failure of the file would bring [full-gateway-disk-stalls-prometheus](full-gateway-disk-stalls-prometheus.md) back. Compressed pages keep that batch in memory, and a page that the disk has lost matters only if it is read again.

**Cost.** None within the limits. Beyond them a body is compressed once more, not timed. A 2.0 body of over half the limit, once compressed, holds its sender up while the gateway's disk fails. The minute [has since gone](oversized-write-times-out.md).

**The tests were checked** by switching off, one at a time, the pieces, their halving, the file, the pages in memory, and the 503 for a lost page. Each time `TestOneTargetsHugeLabelsCostNoOtherItsSamples` or `TestAGatewayWithNoDiskStoresAllOfAWriteOrRefusesIt` failed.
