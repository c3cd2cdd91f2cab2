package tsblock

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/tombstones"

	"harborline.example/tidemark/internal/backup/frame"
)

// pieceSamples is about how much of a series is in memory at once.
const pieceSamples = 1024

// run is chunks of one series and block that follow each other in time. A series has one, but for blocks that a bug of
// Prometheus has left with chunks out of order.
type run struct {
	cursor  *cursor
	chunks  []chunks.Meta // that are still to be read
	deleted tombstones.Intervals
	decoded frame.Series
	taken   int // of decoded
}

// merger reads one series after the other.
type merger struct {
	selection Selection
	add       func(*frame.Series) error

	pool  []*run
	runs  []*run // of the present series
	piece frame.Series
}

func (m *merger) merge(ctx context.Context, lset labels.Labels, cursors []*cursor) error {
	m.runs = m.runs[:0]
	for _, c := range cursors {
		m.addRuns(c)
	}
	m.piece.Labels = lset
	for len(m.runs) > 0 {
		if err := m.step(ctx); err != nil {
			return err
		}
		if len(m.piece.T) >= pieceSamples || (len(m.runs) == 0 && len(m.piece.T) > 0) {
			err := m.add(&m.piece)
			truncate(&m.piece, 0)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *merger) addRuns(c *cursor) {
	deleted, _ := c.block.deleted.Get(c.seriesRef()) // Those in memory cannot fail.
	rest := slices.DeleteFunc(c.chunks, func(chunk chunks.Meta) bool {
		return !chunk.OverlapsClosedInterval(m.selection.From, m.selection.To)
	})
	for len(rest) > 0 {
		n := 1
		for n < len(rest) && rest[n].MinTime > rest[n-1].MaxTime {
			n++
		}
		if len(m.runs) == len(m.pool) {
			m.pool = append(m.pool, new(run))
		}
		r := m.pool[len(m.runs)]
		*r = run{cursor: c, chunks: rest[:n], deleted: deleted, decoded: r.decoded}
		truncate(&r.decoded, 0)
		m.runs = append(m.runs, r)
		rest = rest[n:]
	}
}

// step adds some samples to the piece, or drops a run that has ended.
func (m *merger) step(ctx context.Context) error {
	if only := m.runs[0]; len(m.runs) == 1 && only.isUsedUp() && len(only.chunks) > 0 {
		return only.decodeNext(ctx, &m.piece)
	}
	for i, r := range m.runs {
		if err := r.refill(ctx); err != nil {
			return err
		}
		if r.isUsedUp() {
			m.runs = slices.Delete(m.runs, i, i+1)
			return nil
		}
	}
	m.takeEarliest()
	return nil
}

// takeEarliest moves samples to the piece in time order, until some run has none left of its chunk.
func (m *merger) takeEarliest() {
	for hasMore := true; hasMore; {
		var first *run
		at := int64(math.MaxInt64)
		for _, r := range m.runs {
			if t := r.decoded.T[r.taken]; first == nil || t < at {
				first = r
				at = t
			}
		}
		appendSample(&m.piece, at, first.decoded.V[first.taken], first.decoded.Histogram(first.taken))
		for _, r := range m.runs {
			if r.decoded.T[r.taken] == at {
				r.taken++
				hasMore = hasMore && !r.isUsedUp()
			}
		}
	}
}

func (r *run) isUsedUp() bool { return r.taken == len(r.decoded.T) }

func (r *run) refill(ctx context.Context) error {
	for r.isUsedUp() && len(r.chunks) > 0 {
		truncate(&r.decoded, 0)
		r.taken = 0
		if err := r.decodeNext(ctx, &r.decoded); err != nil {
			return err
		}
	}
	return nil
}

// decodeNext appends the samples of the next chunk that no tombstone deletes.
func (r *run) decodeNext(ctx context.Context, dst *frame.Series) error {
	kept := len(dst.T)
	if err := r.cursor.decode(ctx, r.chunks[0].Ref, dst); err != nil {
		return r.cursor.block.wrap(err)
	}
	r.chunks = r.chunks[1:]
	if len(r.deleted) == 0 {
		return nil
	}
	for i := kept; i < len(dst.T); i++ {
		if slices.ContainsFunc(r.deleted, func(gone tombstones.Interval) bool { return gone.InBounds(dst.T[i]) }) {
			continue
		}
		dst.T[kept] = dst.T[i]
		dst.V[kept] = dst.V[i]
		if len(dst.H) > 0 {
			dst.H[kept] = dst.H[i]
		}
		kept++
	}
	truncate(dst, kept)
	return nil
}

func truncate(s *frame.Series, n int) {
	s.T = s.T[:n]
	s.V = s.V[:n]
	s.H = s.H[:min(n, len(s.H))]
}

// appendSample leaves s.H empty as long as all samples are floats.
func appendSample(s *frame.Series, t int64, v float64, h *histogram.FloatHistogram) {
	if h != nil || len(s.H) > 0 {
		s.H = append(padded(s.H, len(s.T)), h)
	}
	s.T = append(s.T, t)
	s.V = append(s.V, v)
}

func padded(list []*histogram.FloatHistogram, n int) []*histogram.FloatHistogram {
	return append(list, make([]*histogram.FloatHistogram, n-len(list))...)
}
