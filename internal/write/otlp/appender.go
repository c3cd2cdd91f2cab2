package otlp

import (
	"cmp"
	"errors"
	"slices"
	"strings"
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
	times   []int64 // of the current resource's samples, but for those rejected at once
	info    item    // its target_info, if it has any
	scope   *scope  // that is being translated

	points   int          // data points translated
	rejected map[int]bool // those of them that lost a sample
}

type item struct {
	lset  labels.Labels
	md    batch.Metadata
	point int    // which data point it came from, counting from 1; 0 for target_info
	scope *scope // nil for target_info
	apart bool   // another scope has the series
}

// suffix tells apart the series of a classic histogram or a summary.
func (it item) suffix() string {
	return strings.TrimPrefix(it.lset.Get(model.MetricNameLabel), it.md.Name)
}

// pointOf numbers the data point of the next item. The translator starts a classic histogram or a summary with its sum,
// if it has one, and then its count.
func (a *appender) pointOf(it item, native bool) int {
	switch it.md.Type {
	case model.MetricTypeHistogram, model.MetricTypeSummary:
		afterSum := len(a.items) > 0 && a.items[len(a.items)-1].suffix() == "_sum"
		if native || it.suffix() == "_sum" || it.suffix() == "_count" && !afterSum {
			a.points++
		}
	default:
		a.points++
	}
	return a.points
}

func (a *appender) reject(token uint32) {
	if point := a.items[token].point; point > 0 {
		a.rejected[point] = true
	}
}

var errFull = errors.New("the request is too large")

func (a *appender) Append(_ storage.SeriesRef, lset labels.Labels, _, t int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, opts storage.AOptions,
) (storage.SeriesRef, error) {
	md := batch.Metadata{Name: cmp.Or(opts.MetricFamilyName, lset.Get(model.MetricNameLabel)), Metadata: opts.Metadata}
	it := item{lset: lset, md: md}
	if md.Name == "target_info" && md.Help == "Target metadata" {
		a.info = it
		return 0, nil
	}
	it.scope = a.scope
	it.point = a.pointOf(it, h != nil || fh != nil)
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
	a.req.Exemplars(len(opts.Exemplars))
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
		for _, l := range it.scope.labels {
			b.Set(l.Name, l.Value)
		}
		it.lset = b.Labels()
	}
	it.lset.Range(func(l labels.Label) { dst = append(dst, l) })
	return dst, nil
}

// Sender and SetApart make the appender a route.ExclusiveBody.
func (a *appender) Sender(token uint32) uint32 {
	if it := &a.items[token]; it.scope != nil && !it.apart {
		return it.scope.sender
	}
	return 0
}

func (a *appender) SetApart(token uint32) { a.items[token].apart = true }

func (a *appender) Metadata(token uint32) (batch.Metadata, error) { return a.items[token].md, nil }
