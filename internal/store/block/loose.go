package block

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/wire"
)

// Loose packs native histograms that arrive out of order, each by itself. The zero value is empty.
//
// A Samples orders them, with the stand-ins that Add gives.
type Loose struct {
	data []byte // for each, its kind, its layout and its chunk, the last two with a length
}

// Add packs h. It returns what to put in a Samples in its place, and the bytes that it takes here.
func (l *Loose) Add(t int64, h *histogram.FloatHistogram) (v float64, standIn *histogram.FloatHistogram, size int) {
	var one Histograms
	one.add(t, h)
	at, b := len(l.data), &one.blocks[0]
	l.data = wire.AppendBytes(wire.AppendBytes(append(l.data, b.kind), b.times), b.body)
	return float64(at), reduced, len(l.data) - at
}

// Bytes returns the memory that l points to.
func (l *Loose) Bytes() int { return cap(l.data) }

// Merge is dst.Merge for a run whose histograms are l's.
func (l *Loose) Merge(run *Samples, mint, maxt int64, dst *Samples) error {
	if from, to := Within(run.T, mint, maxt); !dst.MayGrow(to - from) {
		return nil
	}
	if len(run.H) == 0 {
		dst.Merge(run, mint, maxt)
		return nil
	}
	split := len(dst.T)
	for i, to := Within(run.T, mint, maxt); i < to; i++ {
		if run.H[i] == nil {
			dst.T, dst.V = append(dst.T, run.T[i]), append(dst.V, run.V[i])
			continue
		}
		in := NewInput(l.data[int(run.V[i]):])
		b := Block{kind: in.Byte(), times: in.Bytes(), body: in.Bytes()}
		if !dst.admits(0) {
			break
		} else if err := b.loadHistograms(math.MinInt64, math.MaxInt64, dst); err != nil {
			return err
		}
	}
	dst.settle(split)
	return nil
}
