package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/sched"
)

// What it costs, in bytes or in as much work, to join on the gateway and on the shards.
const (
	seriesCost, stepCost = 200, 8 // of a series that comes to the gateway
	keyCost              = 24     // of a key that goes to a node
	secondRoundCost      = 1 << 20
)

// read fills in p's answers and version. Where that pays, it first reads the info sides of joins, and sends them with the
// reads of the other sides.
func (r *run) read(ctx context.Context, p *pass, old *cache.Entry) (err error) {
	var infos, others []int
	p.windows = make([]*partial.Window, len(r.reads))
	if r.narrowing != nil {
		return r.readNarrowed(ctx, p, r.narrowing)
	}
	joins := slices.DeleteFunc(slices.Clone(r.q.Joins), func(j split.Join) bool { return !r.pays(j, r.reads[j.Info].Grid.N) })
	for i := range r.reads {
		r.reads[i].Join = nil
		if slices.ContainsFunc(joins, func(j split.Join) bool { return j.Info == i }) {
			infos = append(infos, i)
		} else if len(joins) > 0 {
			others = append(others, i)
		}
	}
	if len(joins) == 0 {
		for i := range r.reads {
			r.askForPatch(i, old)
		}
		p.answers, p.version, err = r.gather(ctx, r.reads)
		for i := range p.answers {
			p.windows[i] = p.answers[i].Result.Window
			err = cmp.Or(err, r.show(i, &p.answers[i]))
		}
		return err
	}
	p.answers = make([]gather.Answer, len(r.reads))
	if err := r.readSome(ctx, p, infos, old); err != nil {
		return err
	}
	for _, j := range joins {
		r.send(p, j)
	}
	if err := r.readSome(ctx, p, others, old); err != nil {
		return err
	}
	for i := range r.reads {
		r.reads[i].Join = nil
	}
	return r.judgeRounds(p)
}

// judgeRounds extends the read rule to answers that come from two rounds.
func (r *run) judgeRounds(p *pass) error {
	evidence := make([]gather.Evidence, len(p.answers))
	for i := range p.answers {
		evidence[i] = p.answers[i].Evidence
	}
	if _, broken := gather.Judge(p.version, evidence); len(broken) > 0 {
		r.unjoined = true // A shard of one round lacks the version of a summary that answered in the other.
		r.narrowing = nil
		return newSources
	}
	return nil
}

func (r *run) readSome(ctx context.Context, p *pass, parts []int, old *cache.Entry) error {
	reads := make([]gather.Read, len(parts))
	for k, i := range parts {
		r.askForPatch(i, old)
		reads[k] = r.reads[i]
	}
	answers, version, err := r.gather(ctx, reads)
	for k := range answers {
		p.answers[parts[k]], p.windows[parts[k]] = answers[k], answers[k].Result.Window
		err = cmp.Or(err, r.show(parts[k], &p.answers[parts[k]]))
	}
	p.version = min(p.version, version)
	return err
}

func (r *run) gather(ctx context.Context, reads []gather.Read) ([]gather.Answer, uint64, error) {
	q := gather.Query{Reads: reads, AnyOrder: r.takesAnyOrder(), Charge: r.memory.charge, Capacity: int(r.memory.limit()), Share: r.mayShare(), Hints: !r.req.Exact && r.want.N <= r.width(), OnWide: r.onWide, Class: r.ticket.Class, Fetched: &r.fetched, Waited: time.Since(r.arrived), KeepMap: true}
	r.ticket.Rest()
	answers, version, err := r.e.gatherer.Leaves(ctx, r.m, r.p, q)
	if errors.Is(err, partial.ErrSameLabelset) && r.q.Assumes() {
		err = wrongSplit
	}
	var most time.Duration
	for i := range answers {
		most = max(most, answers[i].Worked)
	}
	r.worked += most
	if err == nil {
		err = r.ticket.Resume(ctx)
		timing.Of(ctx).Lap(timing.Queue)
	}
	return answers, version, err
}

// mayShare reports whether the query may join the rounds of a hot summary. Slices and joins on the shards cannot. Neither may
// their tails, because a round tells what has been written only since an earlier round. Nor should an established query wait for a storm's rounds.
func (r *run) mayShare() bool {
	return !r.memory.inTurn && r.want.N <= r.width() && (r.ticket.Class == sched.Fresh || !r.e.admission.Stormy()) &&
		!slices.ContainsFunc(r.q.Joins, func(j split.Join) bool { return r.pays(j, r.reads[j.Info].Cover.N) })
}

// send puts the info side of a join into the reads of its other sides, and its classes in its own place. Info that is not
// as usual stays where it is, for the evaluator to find fault with.
func (r *run) send(p *pass, j split.Join) {
	info := &p.answers[j.Info].Result
	join, classes := partial.NewJoin(info.Spread(), r.reads[j.Info].Grid, j.On, j.Spent, j.Include)
	if join == nil {
		return
	}
	if p.keys == nil {
		p.keys = map[int]int{}
	}
	r.e.joinClasses.note(r.shapeOf(j), len(classes), r.now)
	for _, i := range j.Parts {
		r.reads[i].Join = join
		p.keys[i] = len(info.Matrix)
	}
	p.keys[j.Info], info.Matrix = len(info.Matrix), classes
	r.e.sentJoins.Inc()
}

// pays guesses whether so many steps of a join are cheaper on the shards. A join of unknown size may be a giant, unless it
// comes with a storm.
func (r *run) pays(j split.Join, steps int) bool {
	if steps == 0 || r.unjoined {
		return false
	}
	keys, known := r.sizeOf(j.Info)
	// A class comes back as a group or more, and is about as much work again to make. With a class for each pod, nothing is gained.
	classes := r.e.joinClasses.of(r.shapeOf(j), r.now)
	gain := int64(0)
	for _, i := range j.Parts {
		series, seen := r.sizeOf(i)
		nodes := min(len(r.m.Members), r.m.Directory().SpreadOf(r.reads[i].Leaf.Metric()))
		gain += (series-2*min(classes, keys))*int64(seriesCost+stepCost*steps) - keys*int64(keyCost*nodes)
		known = known && seen
	}
	return (known && gain > r.e.leastGain) || (!known && !r.e.admission.OfStorm(r.q.history))
}

// shapeOf hashes what decides how many classes a join has, without the values that a dashboard's variables fill in.
func (r *run) shapeOf(j split.Join) uint64 {
	h := gather.SelectorShape(r.q.Parts[j.Info].Leaf)
	for _, names := range [][]string{j.On, j.Spent, j.Include} {
		h *= 31
		for _, name := range names {
			h = h*31 + xxhash.Sum64String(name)
		}
	}
	return h
}

// joinClasses remembers for a while how many classes the joins on the shards had, by their shapes. Only such a join counts them.
type joinClasses [1 << 10]atomic.Pointer[classCount]

type classCount struct {
	shape   uint64
	classes int64
	at      time.Time
}

func (c *joinClasses) note(shape uint64, classes int, now time.Time) {
	c[shape%uint64(len(c))].Store(&classCount{shape, int64(classes), now})
}

// of returns 0 if it does not know.
func (c *joinClasses) of(shape uint64, now time.Time) int64 {
	if known := c[shape%uint64(len(c))].Load(); known != nil && known.shape == shape && now.Sub(known.at) < time.Hour {
		return known.classes
	}
	return 0
}

// sizeOf returns how many series a leaf had when it, or one like it, was last read.
func (r *run) sizeOf(part int) (series int64, known bool) {
	if n := r.q.leaves[part].size.Load(); n > 0 {
		return n, true
	}
	return r.e.gatherer.SeriesOf(r.reads[part].Leaf)
}
