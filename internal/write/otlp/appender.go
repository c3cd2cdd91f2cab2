package otlp

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/route"
)

// appender takes the translator's output. It is the storage.AppenderV2 of the translator and the route.ClaimingBody of the
// request. A series' token indexes items, and a description's indexes described.
type appender struct {
	req       *route.Request
	hasher    route.Hasher
	stop      func() // ends the translation
	items     []item
	described []batch.Metadata
	points    []point                // has room for all from the start, so pointers into it stay valid
	senders   map[suspect.Sender]int // numbers them
	exemplars [][]pmetric.Exemplar   // of each item that has any
	infos     []info
	current   info // of the resource that is being translated

	translated, rejected int // data points, and those of them that lost a sample

	scratch      []byte
	formerLabels labels.Builder
}

// point is a data point that has been handed to the translator.
type point struct {
	*metric
	claim         batch.Claim
	spelling      uint64  // from hashSpelling
	zeroThreshold float64 // of an exponential histogram, which the translator drops

	exemplars []pmetric.Exemplar // that no item has yet, by value

	t                    int64  // once it is translated
	lead                 uint32 // the token of the series that has the claim
	translated, rejected bool
}

// item is one sample.
type item struct {
	lset      labels.Labels
	key       route.Key
	resource  *resource
	point     *point // nil for target_info
	follows   bool   // another of the point's items is its lead
	exemplars uint32 // 1 + an index into appender.exemplars, or 0
	t         int64
	v         float64
	h         *histogram.Histogram
	fh        *histogram.FloatHistogram
}

// info is the target_info of a resource whose points are points[from:to].
type info struct {
	resource *resource
	lset     labels.Labels
	md       batch.Metadata
	from, to int
}

func (a *appender) reject(token uint32) {
	if p := a.items[token].point; p != nil && !p.rejected {
		p.rejected = true
		a.rejected++
	}
}

var errFull = errors.New("the request is too large")

// Append takes a sample. In the place of its start time is its point's number, counting from 1, or 0 for target_info.
func (a *appender) Append(_ storage.SeriesRef, lset labels.Labels, number, t int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, opts storage.AOptions,
) (storage.SeriesRef, error) {
	name := lset.Get(model.MetricNameLabel)
	md := batch.Metadata{Name: cmp.Or(opts.MetricFamilyName, name), Metadata: opts.Metadata}
	if number == 0 {
		a.current.lset = lset
		a.current.md = md
		return 0, nil
	}
	p := &a.points[number-1]
	if !p.translated {
		p.translated = true
		p.t = t
		a.translated++
	}
	if h != nil && p.zeroThreshold != 0 {
		h.ZeroThreshold = p.zeroThreshold
	}
	a.describe(md)
	// Every histogram and summary has a _count, whatever its bounds.
	follows := p.ownLabel != "" && strings.TrimPrefix(name, md.Name) != "_count"
	exemplars := a.assignExemplars(p, lset)
	return 0, a.add(item{lset: p.addLabels(lset), resource: p.resource, point: p, follows: follows, exemplars: exemplars, t: t, v: v, h: h, fh: fh})
}

func (a *appender) describe(md batch.Metadata) {
	if n := len(a.described); !md.IsEmpty() && (n == 0 || a.described[n-1] != md) {
		a.scratch = wire.AppendStrings(a.scratch[:0], []string{md.Name, string(md.Type), md.Unit, md.Help})
		a.req.Describe(a.hasher.Sum(a.scratch).With(keySpace), uint32(n))
		a.described = append(a.described, md)
	}
}

// itemBytes is what an item takes besides its labels.
const itemBytes = 128

func (a *appender) add(it item) error {
	a.req.Hold(itemBytes + int64(it.lset.ByteSize()))
	if a.req.Full() {
		a.stop()
		return errFull
	}
	a.scratch = it.lset.Bytes(a.scratch)
	it.key = a.hasher.Sum(a.scratch).With(keySpace)
	if p := it.point; p != nil && p.mayBeUpgraded(p.countStart, it.t) {
		it.key = it.key.With(uint64(p.countStart)) // so that the series is new to this gateway after a rollback too
	}
	a.items = append(a.items, it)
	return nil
}

// keySpace keeps these keys apart from those of equal bytes in another encoding.
const keySpace = 'o'

func (a *appender) beginResource(r *resource) {
	number, known := a.senders[r.Sender]
	if !known {
		number = len(a.senders)
		a.senders[r.Sender] = number
	}
	r.number = number
	a.current = info{resource: r, from: len(a.points)}
}

func (a *appender) endResource() {
	a.current.to = len(a.points)
	if !a.current.lset.IsEmpty() {
		a.infos = append(a.infos, a.current)
	}
}

// finish gives the request every sample.
func (a *appender) finish() {
	inOrderOfTime(a.items)
	a.send(0)
	sent := len(a.items)
	for _, in := range a.infos {
		a.addInfo(in)
	}
	inOrderOfTime(a.items[sent:])
	a.send(sent)
}

// inOrderOfTime sorts each series' samples. A shard finds the place of a late one fast only if it is near the one before.
// The series keep the order in which they first appear.
func inOrderOfTime(items []item) {
	if slices.IsSortedFunc(items, func(a, b item) int { return cmp.Compare(a.t, b.t) }) {
		return
	}
	type seen struct {
		first int
		t     int64
	}
	series, goesBack := make(map[route.Key]seen, len(items)), false
	for i, it := range items {
		s, known := series[it.key]
		if !known {
			s = seen{i, it.t}
		}
		series[it.key], goesBack = seen{s.first, it.t}, goesBack || it.t < s.t
	}
	if !goesBack {
		return
	}
	order := make([][3]int64, len(items))
	for i, it := range items {
		order[i] = [3]int64{int64(series[it.key].first), it.t, int64(i)}
	}
	slices.SortFunc(order, func(a, b [3]int64) int { return slices.Compare(a[:], b[:]) })
	was := slices.Clone(items)
	for i, place := range order {
		items[i] = was[place[2]]
	}
}

func (a *appender) send(from int) {
	for token := from; token < len(a.items) && !a.req.Full(); token++ {
		it := &a.items[token]
		if it.point != nil && !it.follows {
			it.point.lead = uint32(token)
		}
		a.req.Series(it.key, uint32(token))
		if it.exemplars != 0 {
			a.req.HasExemplars()
		}
		if it.h != nil || it.fh != nil {
			a.req.Histogram(it.t, it.h, it.fh)
		} else {
			a.req.Float(it.t, it.v)
		}
	}
}

const infoPeriod = lookback / 2

// addInfo gives target_info samples only at times of the resource's points: the first, the last, and enough between
// them that a query finds one from every point.
func (a *appender) addInfo(in info) {
	var times []int64
	for i := in.from; i < in.to; i++ {
		p := &a.points[i]
		isRepeat := len(times) > 0 && times[len(times)-1] == p.t
		if p.translated && !p.rejected && !isRepeat {
			times = append(times, p.t)
		}
	}
	if times == nil {
		return
	}
	a.describe(in.md)
	slices.Sort(times)
	times = slices.Compact(times)
	for i, due := 0, times[0]; i < len(times); i++ {
		if times[i] >= due || i == len(times)-1 {
			if a.add(item{lset: in.lset, resource: in.resource, t: times[i], v: 1}) != nil {
				return
			}
			due = times[i] + infoPeriod.Milliseconds()
		}
	}
}

// Commit and Rollback complete storage.AppenderV2. The translator calls neither.
func (*appender) Commit() error   { return nil }
func (*appender) Rollback() error { return nil }

func (a *appender) Labels(dst []labels.Label, token uint32) ([]labels.Label, error) {
	a.items[token].lset.Range(func(l labels.Label) { dst = append(dst, l) })
	return dst, nil
}

func (a *appender) Claim(token uint32) *batch.Claim {
	switch it := &a.items[token]; {
	case it.point == nil:
		return nil
	case it.follows:
		return &it.point.bareClaim
	default:
		return &it.point.claim
	}
}

// Lead makes a point's series wait for one of them only if the point may be set apart.
func (a *appender) Lead(token uint32) uint32 {
	if it := &a.items[token]; it.follows && it.point.claim.MaySetApart() {
		return it.point.lead
	}
	return token
}

func (a *appender) Sender(token uint32) (sender int, t int64) {
	return a.items[token].resource.number, a.items[token].t
}

func (a *appender) Metadata(token uint32) (batch.Metadata, error) { return a.described[token], nil }
