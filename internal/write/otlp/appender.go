package otlp

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/tenant/promote"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/route"
)

// appender collects a request's samples, and is its route.ClaimingBody. A series' token indexes items, and a description's
// indexes described.
type appender struct {
	req       *route.Request
	hasher    route.Hasher
	names     *metricNames
	schedule  promote.Schedule
	inherited map[int]labelList // by the index of a resource
	// wasApart reports whether a metric has stored samples of an item's process under a label of its own.
	wasApart  func(metric string, it *item) (bool, error)
	items     []item
	described []batch.Metadata
	points    []point                // has room for all from the start, so pointers into it stay valid
	senders   map[suspect.Sender]int // numbers them
	exemplars [][]pmetric.Exemplar   // of each item that has any
	infos     []info
	rejected  int // data points that have lost a sample

	labeller     labeller
	exponential  exponentialConverter
	scratch      []byte
	formerLabels labels.Builder
}

// point is a data point that can be translated.
type point struct {
	*metric
	attributes pcommon.Map
	promoted   *promoted
	key        route.Key // of all labels that its series share
	labelBytes int       // about the size of those
	claim      batch.Claim
	spelling   uint64 // from hashSpelling

	exemplars []pmetric.Exemplar // that no item has yet, by value

	t        int64
	lead     uint32 // the token of the series that has the claim
	isMarker bool
	rejected bool
}

// item is one sample.
type item struct {
	key       route.Key
	resource  *resource
	point     *point        // nil for target_info, and for a copy of a stored sample
	lset      labels.Labels // only of such a copy
	bound     float64       // of a bucket or a quantile
	part      part
	exemplars uint32 // 1 + an index into appender.exemplars, or 0
	t         int64
	v         float64
	h         *histogram.Histogram
}

// part says which of a point's series an item is in.
type part uint8

const (
	wholePart part = iota // The point has only one.
	sumPart
	countPart
	bucketPart
	quantilePart
)

// leadsAtFirst is true for one of each point's items. Every histogram and summary has a _count, whatever its bounds.
func (it *item) leadsAtFirst() bool { return it.part == wholePart || it.part == countPart }

// info is the target_info of a resource whose points are points[from:to].
type info struct {
	resource *resource
	from, to int
}

func (a *appender) reject(token uint32) {
	if p := a.items[token].point; p != nil && !p.rejected {
		p.rejected = true
		a.rejected++
	}
}

func (a *appender) describe(md batch.Metadata) {
	if n := len(a.described); n == 0 || a.described[n-1] != md {
		a.scratch = wire.AppendStrings(a.scratch[:0], []string{md.Name, string(md.Type), md.Unit, md.Help})
		a.req.Describe(a.hasher.Sum(a.scratch).With(keySpace), uint32(n))
		a.described = append(a.described, md)
	}
}

// itemBytes is what an item takes besides its labels.
const itemBytes = 128

// add takes a sample, unless the request is full. labelBytes count although the labels may never be built, so that a request
// which fits one gateway fits all.
func (a *appender) add(it item, labelBytes int) {
	a.req.Hold(itemBytes + int64(labelBytes))
	if !a.req.Full() {
		a.items = append(a.items, it)
	}
}

// addCopy takes a sample that has its labels already.
func (a *appender) addCopy(it item) {
	a.scratch = it.lset.Bytes(a.scratch)
	it.key = a.hasher.Sum(a.scratch).With(keySpace)
	a.add(it, len(a.scratch))
}

// keySpace keeps these keys apart from those of equal bytes in another encoding.
const keySpace = 'o'

func (a *appender) numberSender(r *resource) {
	number, known := a.senders[r.Sender]
	if !known {
		number = len(a.senders)
		a.senders[r.Sender] = number
	}
	r.number = number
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
		if it.point != nil && it.leadsAtFirst() {
			it.point.lead = uint32(token)
		}
		a.req.Series(it.key, uint32(token))
		if it.exemplars != 0 {
			a.req.HasExemplars()
		}
		if it.h != nil {
			a.req.Histogram(it.t, it.h, nil)
		} else {
			a.req.Float(it.t, it.v)
		}
	}
}

const (
	infoPeriod = lookback / 2
	infoSpace  = 'i' // keeps the key of a resource's target_info apart from those of its scopes
)

func infoMetadata() (md batch.Metadata) {
	md.Name = "target_info"
	md.Type = model.MetricTypeGauge
	md.Help = "Target metadata"
	return md
}

// addInfo gives target_info samples only at times of the resource's points: the first, the last, and enough between
// them that a query finds one from every point.
func (a *appender) addInfo(in info) {
	var times []int64
	for i := in.from; i < in.to; i++ {
		p := &a.points[i]
		isRepeat := len(times) > 0 && times[len(times)-1] == p.t
		if !p.rejected && !isRepeat {
			times = append(times, p.t)
		}
	}
	if times == nil {
		return
	}
	a.describe(infoMetadata())
	key, labelBytes := a.keyOf(in.resource.key.With(infoSpace), in.resource.attributes)
	slices.Sort(times)
	times = slices.Compact(times)
	for i, due := 0, times[0]; i < len(times); i++ {
		if times[i] >= due || i == len(times)-1 {
			a.add(item{key: key, resource: in.resource, t: times[i], v: 1}, labelBytes)
			due = times[i] + infoPeriod.Milliseconds()
		}
	}
}

func (a *appender) Labels(dst []labels.Label, token uint32) ([]labels.Label, error) {
	return a.labeller.appendLabels(dst, &a.items[token]), nil
}

func (a *appender) Claim(token uint32) *batch.Claim {
	switch it := &a.items[token]; {
	case it.point == nil:
		return nil
	case it.point.lead != token:
		return &it.point.bareClaim
	default:
		return &it.point.claim
	}
}

// Lead makes a point's series wait for one of them only if the point may be set apart.
func (a *appender) Lead(token uint32) uint32 {
	if it := &a.items[token]; it.point != nil && it.point.claim.MaySetApart() {
		return it.point.lead
	}
	return token
}

// Demote gives the lead to the last series that no rule matches. Of a histogram that is the highest bucket, which counts as _count does.
func (a *appender) Demote(matched map[uint32]bool) {
	for token, it := range slices.Backward(a.items) {
		p := it.point
		if p == nil || p.rejected || !matched[p.lead] || matched[uint32(token)] {
			continue
		}
		p.lead = uint32(token)
		if it.part != bucketPart {
			p.claim.Traits &^= batch.Monotonic
		}
	}
}

func (a *appender) WasApart(token uint32) (bool, error) {
	it := &a.items[token]
	return a.wasApart(it.point.names.byPart[it.part], it)
}

func (a *appender) Sender(token uint32) (sender int, t int64) {
	return a.items[token].resource.number, a.items[token].t
}

func (a *appender) Metadata(token uint32) (batch.Metadata, error) { return a.described[token], nil }
