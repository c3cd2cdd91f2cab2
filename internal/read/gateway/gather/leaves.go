package gather

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/hint"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/suspect"
)

// maxCandidates bounds the summaries that one leaf tries.
const maxCandidates = 3

// Query is the leaves of one query.
type Query struct {
	Reads []Read
	// AttestOnly finds out which summaries would answer, and reads no data.
	AttestOnly bool
	// AnyOrder says that the series of the results need not be sorted.
	AnyOrder bool
	// Charge is told of the memory that replies and their merging take. An error ends the query.
	Charge func(bytes int) error
	// Capacity, if set, is about how much Charge allows. Large replies are then charged before they are fetched.
	Capacity int
	Class    sched.Class
	// Waited is how long ago the query arrived.
	Waited time.Duration
	// Fetched, if set, grows by the bytes of the large replies that are asked for, even if the query fails.
	Fetched *int64
	// OnWide, if set, is called on the caller's goroutine whenever an exact read begins that may be large.
	OnWide func()
	// Share lets the reads of a hot summary wait a few milliseconds for a round that they share with other queries.
	Share bool
	// Hints lets a read that names its pods skip the shards that have none of their series. Their positions are zero.
	// It also lets the news or witnesses confirm replies.
	Hints bool
	// KeepMap makes a redirect end the read with ErrMoved. A query needs that if it has anything from an earlier Answer, or will
	// combine this one's Positions with another's: those hold only for one cluster.RouteStamp.
	KeepMap bool
}

// Read is one leaf.
type Read struct {
	Leaf       *leaf.Leaf
	Grid       leaf.Grid          // the steps wanted; may be empty
	Cover      leaf.Grid          // the whole range, of which Grid is the end
	Since      []cluster.Position // an earlier Answer's Positions, or nil
	SinceAt    time.Time          // no later than when that Answer's read began
	Mark       Mark               // that Answer's
	Candidates []*plan.Summary    // from the plan passed to Leaves, best first
	Series     int64              // that it last read, or 0
	HadSummary bool               // one has answered it lately
	Kept       *partial.Kept      // if set, the result may be a partial.Window
	Window     *partial.Window    // that Kept tells of, or nil
	Use        leaf.Use           // all that the query does with the result
	Rests      bool               // as in split.Part
	Remember   bool               // a quantile's result should have Bands
	Bands      *partial.Bands     // of an earlier result, or nil
	Join       *partial.Join      // for the shards to apply, or nil
	Floor      int64              // as in shardapi.Read
}

// Answer is one leaf, merged over all its shards.
type Answer struct {
	Evidence
	Result partial.Result
	Miss   Miss // why the first candidate did not answer, if there was one and Summary is nil

	// Unsketchable says that a sketch failed its bound, so the leaf needs a summary without one.
	Unsketchable bool

	Positions []cluster.Position // one for each shard, taken before it was read
	Mark      Mark
	Oldest    int64 // no later than any sample written after Read.Since
	Floor     int64 // the highest retention floor
	Floors    Floors
	FloorSum  int64        // changes when any shard's floor does
	Suspects  suspect.List // of the series in Read.Cover

	Series, Samples int64
	Worked          time.Duration // the most that a node worked for one of the frames
}

// Miss says why a summary that is in the plan did not answer, and what will change that.
type Miss struct {
	Summary   *plan.Summary
	Why, Next string
}

// Leaves reads all the leaves of a query under one plan version, which it returns. m and p come from Cluster.
func (g *Gatherer) Leaves(ctx context.Context, m *cluster.Map, p *plan.Plan, q Query) (answers []Answer, version uint64, err error) {
	if q.KeepMap {
		return g.leavesOn(ctx, m, p, q)
	}
	err = g.followMoves(m, q.Charge, func(m *cluster.Map, charge func(int) error) (err error) {
		q.Charge = charge
		answers, version, err = g.leavesOn(ctx, m, p, q)
		return err
	})
	return answers, version, err
}

func (g *Gatherer) leavesOn(ctx context.Context, m *cluster.Map, p *plan.Plan, q Query) ([]Answer, uint64, error) {
	timing.Of(ctx).Lap(timing.Evaluate)
	l := g.newLeaves(m, q)
	for i := range l.reads {
		rd, state := &q.Reads[i], &l.reads[i]
		if !q.AttestOnly {
			state.use = g.useOf(m, rd)
			if state.use.By == leaf.ByAnything {
				state.sieve = g.firstSieve(rd)
			}
			state.alone = state.sieve != nil || state.use.By != leaf.ByAnything
		}
	}
	l.joinNews(ctx)
	if q.Hints && l.news.before == nil {
		l.hearing = g.beginHearing(m)
		defer l.hearing.end()
	}
	evidence := make([]Evidence, len(q.Reads))
	for jobs := l.startAll(); ; {
		if err := l.run(ctx, jobs); err != nil {
			return nil, 0, err
		}
		jobs = l.confirm(ctx)
		if len(jobs) > 0 {
			continue
		}
		for i := range l.answers {
			evidence[i] = l.answers[i].Evidence
		}
		w, broken := Judge(p.Version, evidence)
		jobs = nil
		for _, i := range broken {
			jobs = appendJob(jobs, l.restart(i, brokenRule(evidence[i], w)))
		}
		if len(broken) > 0 {
			continue
		}
		var err error
		jobs, err = l.finish()
		timing.Of(ctx).Lap(timing.Merge)
		if err != nil || len(jobs) == 0 {
			return l.answers, w, err
		}
	}
}

func (g *Gatherer) newLeaves(m *cluster.Map, q Query) *leaves {
	l := &leaves{g: g, m: m, q: q, arrived: max(g.now()-q.Waited, 1), answers: make([]Answer, len(q.Reads)), reads: make([]leafRead, len(q.Reads))}
	for i, rd := range q.Reads {
		l.reads[i].candidates = rd.Candidates[:min(len(rd.Candidates), maxCandidates)]
		l.reads[i].kept = rd.Kept
		l.seed ^= xxhash.Sum64String(rd.Leaf.Key())
	}
	return l
}

func (l *leaves) startAll() (jobs []*job) {
	for i := range l.reads {
		jobs = appendJob(jobs, l.start(i))
	}
	return jobs
}

// run does the jobs, and whatever they lead to, until every leaf has been read from some source.
func (l *leaves) run(ctx context.Context, jobs []*job) (err error) {
	for {
		if len(jobs) > 0 {
			r := readRound{g: l.g, method: shardapi.ReadMethod, proto: l, class: l.q.Class, seed: l.seed, jobs: jobs, directory: l.m.Directory(), arrived: l.arrived, hearing: &l.hearing}
			r.offers.transfer = l.g.link.Begin(l.q.Class)
			if l.q.Capacity > 0 {
				r.offers.charge = l.q.Charge
				r.offers.capacity = l.q.Capacity
			}
			err := r.run(ctx)
			timing.Of(ctx).AddWork(l.worked)
			l.worked = 0
			if l.q.Fetched != nil {
				*l.q.Fetched += int64(r.offers.fetched)
			}
			if err != nil {
				return err
			}
		}
		if jobs, err = l.collect(ctx); err != nil {
			return err
		}
		if len(jobs) == 0 {
			return nil
		}
	}
}

func appendJob(jobs []*job, j *job) []*job {
	if j == nil {
		return jobs
	}
	return append(jobs, j)
}

// leaves is the protocol for reading leaves.
type leaves struct {
	g       *Gatherer
	m       *cluster.Map
	q       Query
	answers []Answer
	reads   []leafRead
	seed    uint64
	arrived time.Duration
	worked  time.Duration // by all nodes, for the replies of the present round
	forView bool          // it is a shared round, which reads nothing but its summary

	news    queryNews
	hearing hearing
}

// leafRead is the state of one leaf's current source.
type leafRead struct {
	leaf       *leaf.Leaf
	grids      []*cluster.Grid // of its route
	candidates []*plan.Summary // still to try
	// Until it is finished, a leaf with steps has one of these: the table if it is part of a shared round.
	replies    *partial.Replies
	table      *partial.Table
	tableBytes int
	charged    int            // for its replies and its result
	sieve      *partial.Sieve // outlives a source, since it is right for any
	ticket     *ticket        // set while it waits for a shared round
	alone      bool           // it has had a shared round, a failed source or a sieve, and joins no round
	kept       *partial.Kept  // the Read's, unless that has failed
	keptUnsure bool           // a node has patched it, and may have started after it was read
	use        leaf.Use       // the Read's, while each group is assumed to be on one node
	bundles    bundles        // that have answered, under a use
	guess      *hint.Guess    // by which it has skipped shards, until that is confirmed
	doubted    bool           // the news failed to confirm a read, so the next does without it

	shards      []cluster.ShardID // of its job
	byNews      bool              // the news must confirm its replies, in the place of the replicas' peers
	unconfirmed []shardReply      // those replies
	teaches     bool              // peers confirm them, and their epochs may be new to the hints
	witnessed   bool              // witnesses must confirm its replies, in the place of the peers
	claims      []claim           // those replies
}

// charge counts memory that leaf i holds until it starts again.
func (l *leaves) charge(i, bytes int) error {
	if bytes == 0 {
		return nil
	}
	l.reads[i].charged += bytes
	return l.q.Charge(bytes)
}

// finishReplies turns the replies of leaf i into its result.
func (l *leaves) finishReplies(i int) (partial.Result, error) {
	return l.reads[i].replies.Finish(l.q.AnyOrder, func(bytes int) error { return l.charge(i, bytes) })
}

// start begins leaf i afresh, from its next source. It returns nil if there is nothing to ask.
func (l *leaves) start(i int) *job {
	rd, state, a := &l.q.Reads[i], &l.reads[i], &l.answers[i]
	*a = Answer{
		Evidence: Evidence{Cover: rd.Cover, Applied: math.MaxUint64, From: math.MinInt64, To: math.MaxInt64},
		Miss:     a.Miss, Unsketchable: a.Unsketchable, Oldest: math.MaxInt64, Floor: math.MinInt64,
	}
	_ = l.charge(i, -state.charged)
	if rd.Cover.N == 0 { // Giving back cannot fail.
		return nil
	}
	if len(state.candidates) > 0 {
		a.Summary = state.candidates[0]
		state.candidates = state.candidates[1:]
		state.leaf = rd.Leaf
		// A summary of this aggregation with no sketch is there because a sketch would not do. One of the series has
		// every value, and a node would sketch a quantile of them by the values of all its shards, and not of each.
		if of := a.Summary.Leaf; !of.Sketch && (a.Unsketchable || of.Op == rd.Leaf.Op || rd.Leaf.Op == leaf.Quantile) {
			state.leaf = rd.Leaf.Exact()
		}
	} else {
		state.leaf = rd.Leaf.Exact()
	}
	state.replies = nil
	state.table = nil
	state.tableBytes = 0
	state.keptUnsure = false
	state.guess = nil
	state.byNews = false
	state.unconfirmed = nil
	state.teaches = false
	state.witnessed = false
	state.claims = nil
	state.bundles = (bundles{})
	isPlain := rd.Kept == nil && rd.Join == nil && rd.Floor == 0
	if a.Summary != nil && l.q.Share && !state.alone && isPlain {
		state.ticket = l.g.join(l.m, a.Summary, rd)
	}
	switch {
	case rd.Grid.N == 0 || l.q.AttestOnly:
	case state.ticket != nil || l.forView:
		state.table = partial.New(state.leaf, rd.Grid).WithRests(rd.Rests)
	case state.kept != nil:
		state.replies = partial.NewReplies(state.leaf, rd.Grid).WithRests(rd.Rests).Keep(rd.Window)
	default:
		state.replies = partial.NewReplies(state.leaf, rd.Grid).WithRests(rd.Rests).Sift(state.sieve).Remember(rd.Remember)
	}
	if state.ticket != nil {
		return nil
	}
	route := l.routeOf(rd.Leaf, a.Summary)
	state.grids = route.Grids
	j := newJob(i, route.Shards)
	a.Positions = make([]cluster.Position, len(j.shards))
	j.bundled = state.use.By != leaf.ByAnything
	switch {
	case a.Summary != nil:
		// A replica prepares an expression's steps only while they are read there, and once for all its summaries.
		j.summary = true
		j.keptBy = plan.KeptBy(a.Summary.Leaf, a.Summary.Window)
		j.inUse = rd.HadSummary
		if max(rd.Grid.N, rd.Cover.N) > 1 {
			j.seed = uint64(plan.AffinityOf(rd.Leaf))
			j.sticky = true
		} else {
			j.spread = rd.Series >= wideInstant
		}
	case l.q.AttestOnly || l.forView:
		return nil
	default:
		// Wide reads of one expression keep to the replicas that have its files at hand. The complement makes the choice independent of its summaries'.
		j.wide, j.spread = l.g.widthOf(rd)
		if j.wide {
			j.seed = ^uint64(plan.AffinityOf(rd.Leaf))
		}
	}
	l.narrow(j)
	l.chooseConfirmation(j)
	if j.wide && l.q.OnWide != nil {
		l.q.OnWide()
	}
	l.g.leafReads.Inc()
	l.g.shardReads.Add(float64(j.left))
	return j
}

// routeOf returns the shards to ask. A shared round asks all that keep its summary, because its unions and the rounds after
// it use one list of positions. A query's own shards are among those, so a list of the same length is of the same shards.
func (l *leaves) routeOf(of *leaf.Leaf, from *plan.Summary) cluster.Route {
	if l.forView && from != nil {
		return l.m.Directory().Route(from.Leaf.Equalities())
	}
	return l.m.Directory().Route(of.Matchers)
}

func (l *leaves) restart(i int, why Miss) *job {
	if a := &l.answers[i]; a.Miss.Summary == nil {
		why.Summary = a.Summary
		a.Miss = why
	}
	l.reads[i].alone = true
	return l.start(i)
}

// finish turns the tables into results. It returns jobs for the leaves that need another round: those with a sieve,
// and those whose sketch cannot keep its bound.
func (l *leaves) finish() (again []*job, err error) {
	for i := range l.reads {
		state, a := &l.reads[i], &l.answers[i]
		switch {
		case state.keptUnsure:
			err = partial.ErrWindow
		case state.replies != nil && state.sieve != nil:
			var unfinished bool
			unfinished, err = l.finishSifted(i)
			if unfinished {
				again = appendJob(again, l.start(i))
				continue
			}
		case state.replies != nil:
			a.Result, err = l.finishReplies(i)
		case state.table != nil:
			a.Result, err = state.table.Finish()
		default:
			continue
		}
		state.replies = nil
		state.table = nil
		switch {
		case errors.Is(err, partial.ErrApart):
			if !state.bundles.split { // Otherwise it tells nothing of the data.
				l.g.apart.of(state.leaf).Store(int64(l.g.now() + apartFor))
			}
			state.use, state.sieve = leaf.Use{}, l.g.firstSieve(&l.q.Reads[i])
			fallthrough
		case errors.Is(err, partial.ErrWindow):
			state.kept = nil
			if a.Summary != nil {
				state.candidates = append([]*plan.Summary{a.Summary}, state.candidates...)
			}
			again = appendJob(again, l.start(i))
		case errors.Is(err, partial.ErrBound) && a.Summary != nil:
			state.candidates = slices.DeleteFunc(slices.Clone(state.candidates), func(s *plan.Summary) bool { return s.Leaf.Sketch })
			a.Unsketchable = true
			again = appendJob(again, l.restart(i, Miss{
				Why:  fmt.Sprintf("the sketch of summary %d cannot keep its error bound on this data", a.Summary.ID),
				Next: "three such misses within five minutes put a summary with no sketch in the plan",
			}))
		case err != nil:
			return nil, err
		case a.Summary == nil || state.leaf.Op == leaf.Quantile:
			l.g.sizes.Add(SelectorShape(state.leaf), size{a.Series, float64(a.Samples) / l.q.Reads[i].span()})
		}
	}
	return again, nil
}

func (l *leaves) encode(items []item) []byte {
	req := shardapi.Request{Class: l.q.Class, Reads: make([]shardapi.Read, len(items))}
	for k, it := range items {
		rd, out := &l.q.Reads[it.job.id], &req.Reads[k]
		*out = shardapi.Read{Leaf: l.reads[it.job.id].leaf, Grid: rd.Grid, Cover: rd.Cover, Kept: l.reads[it.job.id].kept, Join: rd.Join, Shards: make([]shardapi.Ask, len(it.shards))}
		out.Floor = rd.Floor
		out.Sieve = l.reads[it.job.id].sieve
		out.ByNews = l.reads[it.job.id].byNews
		out.Witnessed = it.job.witnessed
		out.Use = l.reads[it.job.id].use
		if grids := l.reads[it.job.id].grids; grids != nil {
			out.Pins = shardapi.PinsFor(grids, it.ids())
		}
		if rd.Since != nil {
			out.Age = time.Since(rd.SinceAt)
		}
		if s := l.answers[it.job.id].Summary; s != nil {
			out.Summary = s.ID
		}
		for n, i := range it.shards {
			out.Shards[n].ID = it.job.shards[i]
			if len(rd.Since) == len(it.job.shards) {
				out.Shards[n].Since = rd.Since[i]
			}
		}
	}
	return req.Append(make([]byte, 0, 512*len(items)))
}

func (l *leaves) decode(reply []byte, items []item) ([]answer, error) {
	var resp shardapi.Response
	if err := resp.Decode(reply); err != nil {
		return nil, err
	}
	if len(resp.Answers) != len(items) {
		return nil, fmt.Errorf("%d answers to %d reads", len(resp.Answers), len(items))
	}
	l.worked += resp.Worked
	answers := make([]answer, len(items))
	for k := range answers {
		a := &resp.Answers[k]
		answers[k] = answer{
			attests: a.Shards, grids: a.Grids, err: a.Err, took: resp.Took, waited: resp.Waited, confirming: resp.Confirming,
			accept: func() error { return l.accept(items[k], a, &resp) },
		}
	}
	return answers, nil
}

func (l *leaves) accept(it item, reply *shardapi.Answer, resp *shardapi.Response) error {
	state, a := &l.reads[it.job.id], &l.answers[it.job.id]
	for k, at := range reply.Shards {
		if at.Status == shardapi.OK {
			a.add(resp.PlanVersion, at)
			a.Positions[it.shards[k]] = at.Position
			if state.byNews {
				state.unconfirmed = append(state.unconfirmed, shardReply{at.ID, at.Position})
			}
			if state.witnessed {
				state.claims = append(state.claims, claim{at.ID, it.call.peer, it.call.permits})
			}
			a.Oldest, a.Floor, a.FloorSum = min(a.Oldest, at.Oldest), max(a.Floor, at.Floor), a.FloorSum+at.Floor/2
			a.Floors = a.Floors.With(floorsOf(at.Floor))
		}
	}
	if reply.Uptime.TooShortFor(time.Since(l.q.Reads[it.job.id].SinceAt)) {
		a.Oldest = math.MinInt64
		state.keptUnsure = state.kept != nil
	}
	a.Series = a.Series + reply.Series
	a.Samples = a.Samples + reply.Samples
	a.Worked = max(a.Worked, resp.Worked)
	a.Suspects = a.Suspects.With(reply.Suspects...)
	if state.use.By != leaf.ByAnything {
		state.bundles.add(reply.Shards)
	}
	if state.replies != nil && state.kept != nil {
		return l.charge(it.job.id, state.replies.AddPieces(reply.Pieces))
	}
	if state.replies != nil && len(reply.Table) > 0 {
		bytes, err := state.replies.Add(reply.Table)
		if err = cmp.Or(err, state.replies.AddSpans(reply.Spans)); err != nil {
			return fmt.Errorf("merging %s: %w", state.leaf, err)
		}
		return l.charge(it.job.id, bytes+4*len(reply.Spans))
	}
	if state.table == nil || len(reply.Table) == 0 {
		return nil
	}
	if err := state.table.MergeEncoded(reply.Table); err != nil {
		return fmt.Errorf("merging %s: %w", state.leaf, err)
	}
	before := state.tableBytes
	state.tableBytes = max(before, state.table.Bytes())
	return l.charge(it.job.id, state.tableBytes-before)
}
