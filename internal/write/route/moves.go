package route

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/pulse"
)

// A metric can move to other shards while it is written (see package widen). Its shards then turn samples away, as Moving
// during the switch and as Moved after it, and the request sends them again.
//
// A request is routed by the grids that were known when it arrived, and takes later ones only from its own redirects. A shard
// checks its fence before it redirects, so a request cannot go round a deletion by way of the metric's new shards.

// switchPause is how long a write waits before it asks again whether a switch is over.
const switchPause = 20 * time.Millisecond

// switchTimeout replaces Config.Timeout for a write that meets a switch. It is still under Prometheus' timeout of 30 s.
const switchTimeout = widen.LongestFreeze + 4*time.Second

// redirects is what the shards of one exchange have said about moves.
type redirects struct {
	heard bool
	grids []*cluster.Grid
}

func (rd *redirects) add(grids []*cluster.Grid) {
	rd.heard = true
	for _, g := range grids {
		if !slices.Contains(rd.grids, g) {
			rd.grids = append(rd.grids, g)
		}
	}
}

// knownMap returns the source's map, with the grids of all redirects so far.
func (w *Writer) knownMap() *cluster.Map { return w.atlas.Map(w.cfg.Source.Map()) }

// Grids returns those of the map and of all redirects so far. The map must be known.
func (w *Writer) Grids() []*cluster.Grid { return w.knownMap().Grids }

// mapAt returns m with the grids of a moment.
func mapAt(m *cluster.Map, at Moment) *cluster.Map {
	if sameGrids(m.Grids, at.grids) {
		return m
	}
	then := *m
	then.Grids = at.grids
	return &then
}

func sameGrids(a, b []*cluster.Grid) bool {
	if len(a) > 0 && len(a) == len(b) && &a[0] == &b[0] {
		return true
	}
	return slices.EqualFunc(a, b, func(x, y *cluster.Grid) bool { return x.Metric == y.Metric && x.Version == y.Version })
}

// followMoves readies a request to send again what the last exchange turned away.
func (r *Request) followMoves() {
	heard := r.redirects
	r.redirects = redirects{}
	if !heard.heard {
		return
	}
	r.redirected = true
	before := r.layout
	r.layout = before.Learn(heard.grids)
	if r.layout == before {
		r.outwaitSwitch()
		pulse.Sleep(r.w.ctx, switchPause)
	}
}

// outwaitSwitch puts the deadline off, once, so that the longest switch fails no write.
func (r *Request) outwaitSwitch() {
	if r.metSwitch {
		return
	}
	r.metSwitch = true
	more := max(switchTimeout-r.w.cfg.Timeout, 0)
	r.deadline = r.deadline.Add(more)
	r.arriving += more
}

// takeUnlike takes out the parts that need a round of their own. An entry pins one version of a metric, so that is those
// routed by other grids than the first. A frame is keyed as a whole or not at all. And a node must build an entry anew
// if it has a short key, which those that only define series are spared.
func takeUnlike(parts []part) (same, others []part) {
	first, hasKeys := parts[0].Request, parts[0].hasKeys()
	return takeOut(parts, func(p part) bool {
		return !sameGrids(p.layout.Grids, first.layout.Grids) || p.isKeyed() != first.isKeyed() || p.hasKeys() != hasKeys
	})
}

// pin tells the shard by which grid a series was placed, if the entry names it by its labels or key.
func pin(b *batch.Builder, m *cluster.Map, lset labels.Labels) {
	if len(m.Grids) == 0 {
		return
	}
	if g := m.Directory().GridOf(lset.Get(model.MetricNameLabel)); g != nil {
		b.Pin(cluster.Pin{Metric: g.Metric, Version: g.Version, Member: true})
	}
}
