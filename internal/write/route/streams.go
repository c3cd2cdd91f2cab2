package route

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/batch"
)

// Shards decide which OTLP stream has a series (see package store/pair). A gateway offers a sample again as it is told, and
// keeps the series of one data point together.

// Distance says how far a series has been set apart from the one that its labels name.
type Distance uint8

const (
	// Plain is the series itself.
	Plain Distance = iota
	// OfStream is the series of a stream that got batch.Taken. Its processes take turns there.
	OfStream
	// OfProcess is the series of a process that got batch.Beside.
	OfProcess
)

// ExclusiveBody is a Body in which series with the same labels may be of different senders, and must then be kept apart.
// Their keys must differ too, and each has one sample.
type ExclusiveBody interface {
	// Sender returns the exclusive sender of a series, or the zero one.
	Sender(token uint32) batch.Sender
	// Lead returns the series that decides for one whose sender has the role batch.Follows.
	Lead(token uint32) uint32
	// LabelsAt is Body.Labels for a series that is set apart.
	LabelsAt(dst []labels.Label, token uint32, d Distance) []labels.Label
}

// standing is what has become of a series of an ExclusiveBody.
type standing struct {
	distance Distance
	past     batch.Past
	reason   string // why it was rejected, if it was
	why      error
}

// streams is a request's state if its body is exclusive.
type streams struct {
	body      ExclusiveBody
	standings map[uint32]standing // by token, unless zero
	followers []floatSample       // that wait for their leads
	unsure    []question
	seeks     []seek // by the token of a series that is sought
	ends      []end
}

// question is a sample that got batch.Unsure.
type question struct {
	series uint32
	t      int64
}

// seek is a question to a shard, for the sample with a token. Any answer adds meaning to that one's past.
type seek struct {
	from    batch.Sender
	token   uint32
	meaning batch.Past
}

func (r *Request) update(token uint32, change func(*standing)) {
	if r.streams.standings == nil {
		r.streams.standings = map[uint32]standing{}
	}
	st := r.streams.standings[token]
	change(&st)
	r.streams.standings[token] = st
}

// labelsOf leaves a series' labels in r.list, and sets its replica.
func (r *Request) labelsOf(s *series) (err error) {
	body := r.streams.body
	if body == nil {
		if r.list, err = r.body.Labels(r.list[:0], s.token); err == nil {
			r.nameStream()
		}
		return err
	}
	d, from := r.streams.standings[s.token].distance, body.Sender(s.token)
	r.list, s.replica = body.LabelsAt(r.list[:0], s.token, d), from.Replica
	if d == OfProcess || (d == OfStream && from.Start == 0) {
		s.replica = 0 // no other sender has those labels
	}
	return nil
}

func (r *Request) exclusiveSender(s *series) batch.Sender {
	if s.sought {
		return r.streams.seeks[s.token].from
	}
	from := r.streams.body.Sender(s.token)
	st := r.streams.standings[s.token]
	// 0.2.0 gave each process of such a stream a series of its own, which it keeps.
	from.Past = st.past
	from.Leads = from.Leads || st.distance == OfStream
	return from
}

// setApart moves a series away. Its key keeps the first place, so that the shard is asked each time and all gateways agree.
func (r *Request) setApart(s *series, to Distance) {
	r.update(s.token, func(st *standing) { st.distance, st.past = max(to, st.distance+1), 0 })
	s.key, s.place = s.key.With(3), place{ref: noRef}
}

// holdFollowers takes the series that follow a lead out of the request. The memory for them stays reserved.
func (r *Request) holdFollowers() {
	if r.streams.body == nil {
		return
	}
	r.floats = slices.DeleteFunc(r.floats, func(f floatSample) bool {
		s := &r.series[f.series]
		s.unsent = r.streams.body.Sender(s.token).Role == batch.Follows
		if s.unsent {
			r.streams.followers = append(r.streams.followers, f)
		}
		return s.unsent
	})
	r.defines = slices.DeleteFunc(r.defines, func(d define) bool {
		if r.series[d.series].unsent {
			r.size -= defineBytes(d.lset)
		}
		return r.series[d.series].unsent
	})
}

// releaseFollowers puts them back, each where its lead has gone.
func (r *Request) releaseFollowers() {
	for _, f := range r.streams.followers {
		s := &r.series[f.series]
		lead := r.streams.standings[r.streams.body.Lead(s.token)]
		if lead.why != nil {
			r.reject(int(f.series), f.t, lead.reason, lead.why)
			continue
		}
		if lead.distance != Plain {
			r.setApart(s, lead.distance)
		}
		s.unsent = false
		r.floats = append(r.floats, f)
	}
	r.streams.followers = nil
}

// seekPasts finds out, for each sample that got batch.Unsure, whether the series to which it could be set apart exist, and
// whether those that should follow it would.
func (r *Request) seekPasts() error {
	floats, histograms, known, body := r.floats, r.histograms, len(r.series), r.streams.body
	r.floats = nil
	r.histograms = nil
	r.streams.seeks = nil
	defer func() {
		r.floats = floats
		r.histograms = histograms
		r.series = r.series[:known]
		r.rejects = r.rejects[:0]
	}()

	leads := map[uint32]bool{}
	for _, q := range r.streams.unsure {
		token := r.series[q.series].token
		r.update(token, func(st *standing) { st.past = batch.Sought })
		from := body.Sender(token)
		if r.streams.standings[token].distance == Plain {
			leads[token] = from.Leads
			r.ask(seek{batch.Sender{Replica: from.Replica}, token, batch.WasTaken}, token, OfStream, q.t)
		}
		if from.Start != 0 {
			r.ask(seek{batch.Sender{Replica: from.Replica}, token, batch.WasBeside}, token, OfProcess, q.t)
		}
	}
	for _, f := range r.streams.followers {
		if token := r.series[f.series].token; leads[body.Lead(token)] {
			r.ask(seek{body.Sender(body.Lead(token)), body.Lead(token), batch.WasTaken}, token, Plain, f.t)
		}
	}
	r.streams.unsure = nil
	if err := r.exchange(); err != nil {
		return err
	}
	for _, x := range r.rejects {
		answered := r.streams.seeks[r.series[r.floats[x.Index].series].token]
		r.update(answered.token, func(st *standing) {
			st.past |= answered.meaning
			if x.Cause == batch.Found {
				st.past |= batch.Then
			}
		})
	}
	return nil
}

// ask adds a seek for the series that a token names at a distance.
func (r *Request) ask(q seek, token uint32, d Distance, t int64) {
	r.list = r.streams.body.LabelsAt(r.list[:0], token, d)
	lset, err := canonical(r.list, &r.scratch)
	if err != nil { // so there is no such series
		return
	}
	hi, lo := wire.SeriesKey(lset)
	var v float64
	q.from, v = batch.Seek(q.from, hi, lo)
	r.addSeek(q, r.layout.ShardOf(lset), t, v)
}

func (r *Request) addSeek(q seek, shard cluster.ShardID, t int64, v float64) {
	r.floats = append(r.floats, floatSample{series: uint32(len(r.series)), t: t, v: v})
	r.series = append(r.series, series{place: place{shard: shard, replica: q.from.Replica}, token: uint32(len(r.streams.seeks)), sought: true})
	r.streams.seeks = append(r.streams.seeks, q)
}
