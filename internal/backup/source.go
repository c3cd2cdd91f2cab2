package backup

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/backup/frame"
)

// source is a backup, or the blocks of one Prometheus. It calls read with each of its parts in turn, and may be called again.
type source func(read func(part) error) error

// part is samples that several lanes read at once. A series is in one lane, so its samples stay in order.
type part struct {
	span     Span          // holds all of them
	external labels.Labels // are on every series, unless it has other values for them
	lanes    int           // that are worth having for its writes
	// stored have been acknowledged already, and resumed are those among them of an earlier run.
	stored, resumed int64
	// begin returns the filler for one pass over the samples. Those that are stored already are in it only if asked for.
	begin func(withStored bool) filler
}

// filler hands one lane's share of a part to a sink.
type filler func(ctx context.Context, to sink) error

// sink takes the samples of one lane.
type sink interface {
	frame.Sink
	// wants returns false for a series that need not be read.
	wants(labels.Labels) bool
	// settle waits until all that has been added is stored or rejected. It returns the outcome of the writes since it was last called.
	settle() (Loaded, error)
}
