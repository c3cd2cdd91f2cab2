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

// appender takes the translator's output. It is the storage.AppenderV2 of the translator and the route.ExclusiveBody of the
// request. A series' token indexes items, and a description's indexes described.
type appender struct {
	writer    *route.Writer
	req       *route.Request
	hasher    route.Hasher
	targets   *targets
	scratch   []byte
	items     []item
	described []batch.Metadata
	streams   []stream // of each data point
	infos     []info
	current   info // of the resource that is being translated

	own      int          // how many of streams are the sender's
	points   int          // data points translated
	rejected map[int]bool // those of them that lost a sample
}

// item is one sample.
type item struct {
	lset    labels.Labels
	key     route.Key
	point   int  // which data point it came from, counting from 1; 0 for target_info
	follows bool // another of the point's items decides where they all go
	t       int64
	v       float64
	h       *histogram.Histogram
	fh      *histogram.FloatHistogram
}

// info is the target_info of a resource whose points are streams[from:to].
type info struct {
	lset     labels.Labels
	md       batch.Metadata
	former   formerName
	from, to int
}

func (a *appender) reject(token uint32) {
	if point := a.items[token].point; point > 0 && point <= a.own {
		a.rejected[point] = true
	}
}

var errFull = errors.New("the request is too large")

func (a *appender) Append(_ storage.SeriesRef, lset labels.Labels, point, t int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, opts storage.AOptions,
) (storage.SeriesRef, error) {
	name := lset.Get(model.MetricNameLabel)
	md := batch.Metadata{Name: cmp.Or(opts.MetricFamilyName, name), Metadata: opts.Metadata}
	if point == 0 {
		a.current.lset = lset
		a.current.md = md
		return 0, nil
	}
	s := &a.streams[point-1]
	if !s.translated {
		s.translated = true
		s.t = t
		a.points++
	}
	a.describe(md)
	a.endFormer(a.current.former, lset, t)
	// Every histogram and summary has a _count, whatever its bounds.
	follows := s.several && strings.TrimPrefix(name, md.Name) != "_count"
	return 0, a.add(item{lset: lset, point: int(point), follows: follows, t: t, v: v, h: h, fh: fh})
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
		return errFull
	}
	a.scratch = it.lset.Bytes(a.scratch)
	it.key = a.hasher.Sum(a.scratch).With(keySpace).With(uint64(a.sender(&it).Replica))
	a.items = append(a.items, it)
	return nil
}

// keySpace keeps these keys apart from those of equal bytes in another encoding.
const keySpace = 'o'

func (a *appender) endResource() {
	a.current.to = len(a.streams)
	if !a.current.lset.IsEmpty() {
		a.infos = append(a.infos, a.current)
	}
	a.current = info{from: len(a.streams)}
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
		if it.point > 0 && !it.follows {
			a.streams[it.point-1].lead = uint32(token)
		}
		a.req.Series(it.key, uint32(token))
		if it.h != nil || it.fh != nil {
			a.req.Histogram(it.t, it.h, it.fh)
		} else {
			a.req.Float(it.t, it.v)
		}
	}
}

// infoPeriod is half of a query's lookback.
const infoPeriod = 150 * time.Second

// addInfo gives target_info samples only at times of the resource's points: the first, the last, and enough between
// them that a query finds one from every point.
func (a *appender) addInfo(in info) {
	var times []int64
	for i := in.from; i < in.to; i++ {
		if s := &a.streams[i]; s.translated && !a.rejected[i+1] && (times == nil || times[len(times)-1] != s.t) {
			times = append(times, s.t)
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
			if a.add(item{lset: in.lset, t: times[i], v: 1}) != nil {
				return
			}
			a.endFormer(formerName{instance: in.former.instance}, in.lset, times[i]) // Its labels name its host.
			due = times[i] + infoPeriod.Milliseconds()
		}
	}
}

// Commit and Rollback complete storage.AppenderV2. The translator calls neither.
func (*appender) Commit() error   { return nil }
func (*appender) Rollback() error { return nil }

func (a *appender) Labels(dst []labels.Label, token uint32) ([]labels.Label, error) {
	return a.LabelsAt(dst, token, route.Plain), nil
}

func (a *appender) LabelsAt(dst []labels.Label, token uint32, d route.Distance) []labels.Label {
	it := &a.items[token]
	it.lset.Range(func(l labels.Label) { dst = append(dst, l) })
	if d == route.Plain {
		return dst
	}
	return a.streams[it.point-1].setApart(dst, d)
}

func (a *appender) Sender(token uint32) batch.Sender { return a.sender(&a.items[token]) }

func (a *appender) sender(it *item) batch.Sender {
	if it.point == 0 {
		return batch.Sender{}
	}
	s := &a.streams[it.point-1]
	from := s.sender()
	from.Leads = s.several && !it.follows
	if it.follows {
		from.Role = batch.Follows
		from.Start = 0
		from.Kin = 0
	}
	return from
}

func (a *appender) Lead(token uint32) uint32 { return a.streams[a.items[token].point-1].lead }

func (a *appender) Metadata(token uint32) (batch.Metadata, error) { return a.described[token], nil }
