package route

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/fault"
)

// Exemplars go in the same entries as their request's samples, and a shard refuses none. One that is invalid is dropped
// alone, and Commit does not fail for it.

// ExemplarBody is a Body that has exemplars.
type ExemplarBody interface {
	// Exemplars visits those of a series that HasExemplars has announced.
	Exemplars(token uint32, visit func(Exemplar))
}

// Exemplar is an exemplar as it was sent. Its labels need to last only for the visit, which may reorder them.
type Exemplar struct {
	T      int64
	V      float64
	Labels []labels.Label // MaxLabels+1 of them are enough
	Err    error          // why it could not be decoded
}

// exemplars is a request's state for them.
type exemplars struct {
	tokens  []uint32
	ready   []seriesExemplars // for the next round
	waiting []seriesExemplars // for a shard's word on whether their series is set apart
	dropped int
	first   error // why the first was dropped
}

type seriesExemplars struct {
	exemplar.Series
	token uint32
	shard cluster.ShardID
	count int
	// turnedAway says that its shard may not have stored it, because a metric was moving.
	turnedAway bool
}

var (
	errLongExemplar   = fmt.Errorf("an exemplar has more than %d labels, or more than %d bytes of them", MaxLabels, exemplar.MaxLabelBytes)
	errNoExemplarRoom = errors.New("the request is too large with its exemplars: send smaller batches")
)

// HasExemplars announces that the current series has exemplars. The series needs no samples. The request's body must be an ExemplarBody.
func (r *Request) HasExemplars() {
	token := r.series[len(r.series)-1].token
	x := &r.exemplars
	if n := len(x.tokens); n == 0 || x.tokens[n-1] != token {
		x.tokens = append(x.tokens, token)
	}
}

// DroppedExemplars returns an error of fault.KindInvalid if any exemplar of a committed request is not stored.
func (r *Request) DroppedExemplars() error {
	if r.exemplars.dropped == 0 {
		return nil
	}
	return fault.Invalid("%w (exemplars dropped: %d; no sample is lost by that)", r.exemplars.first, r.exemplars.dropped)
}

// resolveExemplars comes last in Resolve, so that exemplars get only the room that the samples leave.
func (r *Request) resolveExemplars() {
	x := &r.exemplars
	if len(x.tokens) == 0 {
		return
	}
	body := r.body.(ExemplarBody)
	x.ready = make([]seriesExemplars, 0, min(len(x.tokens), 4096))
	enc := exemplarEncoder{req: r}
	add := enc.add
	for i := 0; i < len(x.tokens) && !r.Full(); i++ {
		enc.begin(x.tokens[i])
		body.Exemplars(x.tokens[i], add)
		switch {
		case enc.current.count == 0:
		case r.claims.maySetApart(x.tokens[i]):
			x.waiting = append(x.waiting, enc.current)
		default:
			x.ready = append(x.ready, enc.current)
		}
	}
}

// exemplarEncoder validates and encodes the exemplars of one series after another.
type exemplarEncoder struct {
	req       *Request
	current   seriesExemplars
	replica   exemplar.Replica
	badSeries error
}

func (enc *exemplarEncoder) begin(token uint32) {
	enc.current = seriesExemplars{token: token}
	enc.replica, enc.badSeries = enc.req.placeExemplars(&enc.current, false)
}

func (enc *exemplarEncoder) add(e Exemplar) {
	if reason, err := enc.encode(e); err != nil {
		enc.req.dropExemplars(enc.current.token, 1, reason, err)
	}
}

func (enc *exemplarEncoder) encode(e Exemplar) (reason string, _ error) {
	r := enc.req
	textBytes := exemplar.LabelBytes(e.Labels)
	size := floatBytes + labelCopies*int64(textBytes+2*len(e.Labels))
	if enc.current.count == 0 {
		size += defineBytes(enc.current.Labels)
	}
	switch {
	case enc.badSeries != nil:
		return "invalid", enc.badSeries
	case e.Err != nil:
		return "invalid", e.Err
	case e.T > r.newest:
		return "too_new", errAhead
	case e.T < r.oldest:
		return "too_old", errTooOld
	case textBytes > exemplar.MaxLabelBytes || len(e.Labels) > MaxLabels:
		return "too_large", errLongExemplar
	case r.size+r.held+size > r.w.MaxRequest() || r.Full():
		return "too_large", errNoExemplarRoom
	}
	lset, _, err := validLabels(e.Labels, &r.scratch)
	if err != nil {
		return "invalid", err
	}
	enc.current.Records = enc.current.Records.Append(exemplar.Exemplar{T: e.T, V: e.V, Labels: lset}, enc.replica)
	enc.current.count++
	r.size += size
	return "", nil
}

// placeExemplars sets the labels and the shard. The replicas of a pair share one series of exemplars.
func (r *Request) placeExemplars(s *seriesExemplars, apart bool) (from exemplar.Replica, err error) {
	if err := r.labelsOf(&series{token: s.token, apart: apart}); err != nil {
		return 0, err
	}
	if i := slices.IndexFunc(r.list, isStreamLabel); i >= 0 {
		from = exemplar.ReplicaOf(r.list[i].Value)
		r.list = slices.Delete(r.list, i, i+1)
	}
	s.Labels, err = r.storedLabels()
	if err != nil {
		return 0, err
	}
	s.shard = r.layout.ShardOf(s.Labels)
	return from, nil
}

func (r *Request) dropExemplars(token uint32, n int, reason string, why error) {
	x := &r.exemplars
	if x.dropped == 0 {
		list, _ := r.body.Labels(nil, token) // Labels that cannot be read in full are shown as far as they go.
		x.first = fmt.Errorf("invalid exemplar: %w, for series %s", why, show(list))
	}
	x.dropped += n
	r.w.metrics.droppedExemplars.WithLabelValues(reason).Add(float64(n))
}

// settleExemplars follows a round, and returns how many exemplars the round stored. The others stay ready.
func (r *Request) settleExemplars() (stored int) {
	var again []seriesExemplars
	for _, s := range r.exemplars.ready {
		if !s.turnedAway {
			stored += s.count
			continue
		}
		s.turnedAway = false
		s.shard = r.layout.ShardOf(s.Labels)
		again = append(again, s)
	}
	r.exemplars.ready = again
	return stored
}

// releaseExemplars readies those that have waited, each for the series to which its point has gone.
func (r *Request) releaseExemplars() {
	x := &r.exemplars
	for _, s := range x.waiting {
		apart := r.claims.leadsApart[r.claims.body.Lead(s.token)] || r.claims.wasApart[s.token]
		if r.claims.splits[s.token].of(apart) != nil {
			continue
		}
		if apart {
			if _, err := r.placeExemplars(&s, true); err != nil {
				r.dropExemplars(s.token, s.count, "invalid", err)
				continue
			}
		}
		x.ready = append(x.ready, s)
	}
	x.waiting = nil
}

func (c *claims) maySetApart(token uint32) bool {
	if c.body == nil {
		return false
	}
	claim := c.body.Claim(c.body.Lead(token))
	return claim != nil && claim.MaySetApart()
}
