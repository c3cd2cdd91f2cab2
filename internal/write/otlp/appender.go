package otlp

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/batch"
	"harborline.example/tidemark/internal/write/route"
)

// appender takes the translator's output. It is the storage.AppenderV2 of the
// translator and the route.Body of the request, and a token indexes items.
type appender struct {
	req     *route.Request
	hasher  route.Hasher
	items   []item
	scratch []byte
	times   []int64  // of the current resource's samples, but for those rejected at once
	info    item     // its target_info, if it has any
	streams []stream // of each data point

	points   int          // data points translated
	rejected map[int]bool // those of them that lost a sample
}

type item struct {
	lset  labels.Labels
	md    batch.Metadata
	point int  // which data point it came from, counting from 1; 0 for target_info
	apart bool // another stream has the series
}

func (a *appender) reject(token uint32) {
	if point := a.items[token].point; point > 0 {
		a.rejected[point] = true
	}
}

var errFull = errors.New("the request is too large")

func (a *appender) Append(_ storage.SeriesRef, lset labels.Labels, point, t int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, opts storage.AOptions,
) (storage.SeriesRef, error) {
	md := batch.Metadata{Name: cmp.Or(opts.MetricFamilyName, lset.Get(model.MetricNameLabel)), Metadata: opts.Metadata}
	it := item{lset: lset, md: md, point: int(point)}
	if point == 0 {
		a.info = it
		return 0, nil
	}
	if n := len(a.items); n == 0 || a.items[n-1].point != it.point {
		a.points++
	}
	if err := a.begin(it); err != nil {
		return 0, err
	}
	if h != nil || fh != nil {
		a.req.Histogram(t, h, fh)
	} else {
		a.req.Float(t, v)
	}
	if n := len(a.times); (n == 0 || a.times[n-1] != t) && !a.rejected[it.point] {
		a.times = append(a.times, t)
	}
	return 0, nil
}

// infoPeriod is half of a query's lookback.
const infoPeriod = 150 * time.Second

// endResource gives target_info samples only at times of the resource's points: the first, the last, and enough between
// them that a query finds one from every point.
func (a *appender) endResource() error {
	times, it := a.times, a.info
	if a.times, a.info = a.times[:0], (item{}); len(times) == 0 || it.lset.IsEmpty() {
		return nil
	}
	if err := a.begin(it); err != nil {
		return err
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for i, due := 0, times[0]; i < len(times); i++ {
		if times[i] >= due || i == len(times)-1 {
			a.req.Float(times[i], 1)
			due = times[i] + infoPeriod.Milliseconds()
		}
	}
	return nil
}

// begin starts the series of an item.
func (a *appender) begin(it item) error {
	if a.req.Hold(128 + int64(it.lset.ByteSize())); a.req.Full() {
		return errFull
	}
	token, md := uint32(len(a.items)), it.md
	if !md.IsEmpty() && (token == 0 || a.items[token-1].md != md) {
		a.scratch = wire.AppendStrings(a.scratch[:0], []string{md.Name, string(md.Type), md.Unit, md.Help})
		a.req.Describe(a.hasher.Sum(a.scratch).With(keySpace), token)
	}
	a.items = append(a.items, it)
	a.scratch = it.lset.Bytes(a.scratch)
	a.req.Series(a.hasher.Sum(a.scratch).With(keySpace).With(uint64(a.Sender(token))), token)
	return nil
}

// keySpace keeps these keys apart from those of equal bytes in another encoding.
const keySpace = 'o'

// Commit and Rollback complete storage.AppenderV2. The translator calls neither.
func (*appender) Commit() error   { return nil }
func (*appender) Rollback() error { return nil }

func (a *appender) Labels(dst []labels.Label, token uint32) ([]labels.Label, error) {
	it := a.items[token]
	if it.apart {
		b := labels.NewBuilder(it.lset)
		a.streams[it.point-1].setApart(b)
		it.lset = b.Labels()
	}
	it.lset.Range(func(l labels.Label) { dst = append(dst, l) })
	return dst, nil
}

// Sender, Start and SetApart make the appender a route.ExclusiveBody.
func (a *appender) Sender(token uint32) uint32 {
	if it := &a.items[token]; it.point > 0 && !it.apart {
		return a.streams[it.point-1].sender()
	}
	return 0
}

func (a *appender) Start(token uint32) int64 { return a.streams[a.items[token].point-1].start }

func (a *appender) SetApart(token uint32) { a.items[token].apart = true }

func (a *appender) Metadata(token uint32) (batch.Metadata, error) { return a.items[token].md, nil }
