package backup

import (
	"log/slog"
	"math"
	"os"

	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/record"

	"harborline.example/tidemark/internal/fault"
)

// headStart returns where Prometheus last cut a block off its head. The log's samples before that are in blocks, or were deleted there.
//
// A merged or rewritten block can end later, since it may have taken in a block of late samples, and does not say so. But a head is cut only
// where it reaches half a block further, so an end that the log does not pass by so much is no cut. It fails if that takes a length which no block tells:
// too long a guess would revive samples that were deleted in the block, and too short a one would lose the log's.
func headStart(wal string, own []Block) (int64, error) {
	start := int64(math.MinInt64)
	var untold *Block // the block that ends last, of those whose cut is a guess
	newest, err := newestLogged(wal)
	longest := tsdb.DefaultBlockDuration
	hasLateBlock := false
	for _, b := range own {
		if b.Compaction.FromOutOfOrder() { // It is as long as a cut, or longer. A rewritten block has forgotten that length.
			hasLateBlock = true
			longest = min(longest, b.MaxTime-b.MinTime)
		}
	}
	for _, b := range own {
		c, end := b.Compaction, b.MaxTime
		if c.FromOutOfOrder() || c.FromStaleSeries() || c.FromSelectedSeries() {
			continue
		}
		if len(c.Parents) > 0 && newest != math.MinInt64 {
			last := c.Parents[len(c.Parents)-1]
			length := min(last.MaxTime-last.MinTime, longest)
			for length > 0 && end > b.MinTime && newest < end+length/2 {
				end -= 1 + ((end-1)%length+length)%length // Cuts are at multiples of it.
			}
		}
		isGuess := len(c.Parents) == 1 && end < b.MaxTime && !hasLateBlock
		if isGuess && (untold == nil || untold.MaxTime < b.MaxTime) {
			untold = &b
		} else if !isGuess {
			start = max(start, end)
		}
	}
	if untold != nil && untold.MaxTime > start {
		return 0, fault.Invalid("the block %s was rewritten after a deletion, so it does not tell which samples of the log it replaces; "+
			"take a snapshot with Prometheus' /api/v1/admin/tsdb/snapshot, and import that", untold.ULID)
	}
	return start, err
}

// newestLogged returns the time of a log's newest sample, or math.MinInt64.
func newestLogged(wal string) (int64, error) {
	newest := int64(math.MinInt64)
	if err := os.MkdirAll(wal, 0o700); err != nil { // A folder may have only the log of late samples.
		return newest, err
	}
	decoder := record.NewDecoder(nil, slog.New(slog.DiscardHandler))
	_, err := eachReplayed(wal, -1, func(data []byte) error {
		floats, histograms, err := samplesIn(&decoder, data)
		for _, s := range floats {
			newest = max(newest, s.T)
		}
		for _, s := range histograms {
			newest = max(newest, s.T)
		}
		return err
	})
	return newest, err
}
