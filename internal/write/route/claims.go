package route

import (
	"slices"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/batch"
)

// Shards judge the claims of OTLP samples (see package store/writers). A gateway sends a sample again as it is told, keeps
// the series of one data point together, and spreads a suspicion to all the series of its sender.

// ClaimingBody is a Body whose series have one sample each, with a claim.
type ClaimingBody interface {
	// Claim returns the claim of a series, or nil. It must stay valid until the request is released.
	Claim(token uint32) *batch.Claim
	// Lead returns the series that decides whether this one is set apart, as a histogram's _count does for its buckets.
	// Most series lead themselves.
	Lead(token uint32) uint32
	// Sender returns a number that the series of one job and instance share, and the time of the series' sample.
	Sender(token uint32) (sender int, t int64)
	// Demote is told of the series that drop rules match. One of them stays a lead only if its point has no other series.
	Demote(matched map[uint32]bool)
	// WasApart reports whether the process of a series' sample has been set apart before, for a point that no shard will judge.
	WasApart(token uint32) (bool, error)
}

// claims is a request's state if it has a ClaimingBody.
type claims struct {
	body       ClaimingBody
	followers  []floatSample            // that wait for their leads
	leadsApart map[uint32]bool          // by token
	rejections map[uint32]leadRejection // by token
	suspects   map[int]int64            // by sender, the time of its last sign
	presumed   map[int]int64            // by sender, until when an earlier request has made it suspect
	ends       []*seriesEnd             // for each shard that one goes to in the next round
	doubt      *batch.Claim             // the claim of every sample in the last round, if there are suspects
	defined    []series                 // that the shards know now, and the gateway once the request has succeeded
	findings   Findings

	// These are for drop rules that tell a process that is set apart from one that is not.
	splits   map[uint32]splitRules // by token
	wasApart map[uint32]bool       // by token
}

type leadRejection struct {
	reason string
	why    error
}

// of returns the claim that a series' sample has in the present round.
func (c *claims) of(s *series) *batch.Claim {
	switch {
	case s.isEnd:
		return c.ends[s.token].claim
	case c.doubt != nil:
		return c.doubt
	case s.apart: // No other process has those labels.
		return nil
	}
	return c.body.Claim(s.token)
}

func (c *claims) suspect(s *series) {
	sender, t := c.body.Sender(s.token)
	c.suspects = withEntry(c.suspects, sender, max(c.suspects[sender], t))
}

func (c *claims) noteRejection(s *series, reason string, why error) {
	if c.body != nil {
		s.unsent = true
		c.rejections = withEntry(c.rejections, s.token, leadRejection{reason, why})
	}
}

func withEntry[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	if m == nil {
		m = map[K]V{}
	}
	m[key] = value
	return m
}

// labelsOf leaves a series' labels in r.list.
func (r *Request) labelsOf(s *series) (err error) {
	r.list, err = r.body.Labels(r.list[:0], s.token)
	if err != nil {
		return err
	}
	if r.claims.body == nil {
		r.nameStream()
		return nil
	}
	if i := slices.IndexFunc(r.list, isStreamLabel); i >= 0 { // An attribute names no replica.
		r.list[i].Name = model.ExportedLabelPrefix + batch.StreamLabel
	}
	if s.apart {
		r.list = append(r.list, batch.ProcessLabel(r.claims.startOf(s)))
	}
	return nil
}

func (c *claims) startOf(s *series) int64 { return c.body.Claim(c.body.Lead(s.token)).Start }

// setApart moves a series' sample to the series of its process.
func (r *Request) setApart(s *series) {
	const apartSpace = 3 // keeps these keys apart from those that a decoder makes
	c := &r.claims
	if s.apart {
		return
	}
	c.leadsApart = withEntry(c.leadsApart, s.token, true)
	s.apart = true
	s.key = s.key.With(apartSpace).With(uint64(c.startOf(s)))
	s.place = r.w.series.get(s.key)
}

// settleClaims follows a round. It takes the answers that only claims get out of r.rejects, and returns how many of the
// round's floats were ends, and the ends for the next round.
func (r *Request) settleClaims() (ends int, again []*seriesEnd) {
	if r.claims.body == nil {
		return 0, nil
	}
	rejects := r.rejects[:0]
	for _, x := range r.rejects {
		s := r.seriesOf(x)
		if s.isEnd {
			r.claims.ends[s.token].answered = true
		}
		switch {
		case s.isEnd && (x.Cause == batch.Found || x.Cause == batch.Taken):
			r.noteFound(r.claims.ends[s.token], x.Cause)
		case s.isEnd && slices.Contains([]batch.Cause{batch.Moving, batch.Moved, batch.Unchecked}, x.Cause):
			if e := r.claims.ends[s.token]; !e.turnedAway {
				e.turnedAway = true
				again = append(again, e)
			}
		case s.isEnd:
		case x.Cause == batch.Found:
			r.claims.findings.Resumed = append(r.claims.findings.Resumed, s.token)
		case x.Cause == batch.Suspected:
			r.claims.suspect(s)
		case x.Cause == batch.Beside:
			r.claims.suspect(s)
			rejects = append(rejects, x)
		case x.Cause == batch.Contested:
			r.claims.suspect(s)
			x.Cause = batch.Conflict
			rejects = append(rejects, x)
		default:
			rejects = append(rejects, x)
		}
	}
	r.rejects = rejects
	again = append(again, r.settleUnanswered()...)
	ends = len(r.claims.ends)
	r.series = r.series[:len(r.series)-ends]
	r.claims.ends = nil
	return ends, again
}

func (r *Request) seriesOf(x batch.Reject) *series {
	if x.Histogram {
		return &r.series[r.histograms[x.Index].series]
	}
	return &r.series[r.floats[x.Index].series]
}

// holdFollowers takes the series that follow a lead out of the request. The memory for them stays reserved.
func (r *Request) holdFollowers() {
	if r.claims.body == nil {
		return
	}
	hold := func(f floatSample) bool {
		s := &r.series[f.series]
		s.unsent = !s.isEnd && r.claims.body.Lead(s.token) != s.token
		return s.unsent
	}
	var later []floatSample
	r.floats, r.claims.followers = takeOut(r.floats, hold)
	r.postponed.floats, later = takeOut(r.postponed.floats, hold)
	r.claims.followers = append(r.claims.followers, later...)
	r.defines = slices.DeleteFunc(r.defines, func(d define) bool {
		if r.series[d.series].unsent {
			r.size -= defineBytes(d.lset)
		}
		return r.series[d.series].unsent
	})
}

// releaseFollowers puts them back, each where its lead has gone.
func (r *Request) releaseFollowers() {
	for _, f := range r.claims.followers {
		s := &r.series[f.series]
		lead := r.claims.body.Lead(s.token)
		if x, rejected := r.claims.rejections[lead]; rejected {
			r.reject(int(f.series), f.t, x.reason, x.why)
			continue
		}
		if r.claims.leadsApart[lead] {
			r.setApart(s)
		}
		if r.dropPlaced(s) {
			continue
		}
		s.unsent = false
		r.floats = append(r.floats, f)
	}
	r.claims.followers = nil
}

// reportSuspects is the last round. A gauge seldom shows a second writer by itself, so the shards of all a suspect
// sender's series are told, before the request is acknowledged.
func (r *Request) reportSuspects() error {
	if len(r.claims.suspects)+len(r.claims.presumed) == 0 {
		return nil
	}
	for i := range r.series {
		s := &r.series[i]
		sender, t := r.claims.body.Sender(s.token)
		_, isSuspect := r.claims.suspects[sender]
		if (isSuspect || t < r.claims.presumed[sender]) && !s.ref.Provisional() {
			r.floats = append(r.floats, floatSample{series: uint32(i), t: t})
		}
	}
	r.claims.doubt = &batch.Claim{Act: batch.Doubt}
	for {
		if err := r.exchange(); err != nil {
			return err
		}
		r.remember()
		r.followMoves()
		r.settleDoubts()
		r.resume()
		if len(r.floats) == 0 {
			return nil
		}
		if err := r.prepareNextRound(); err != nil {
			return err
		}
	}
}

// settleDoubts leaves in the request only the doubts that did not reach their series.
func (r *Request) settleDoubts() {
	var again []floatSample
	for _, x := range r.rejects {
		switch x.Cause {
		case batch.Moving:
			again = append(again, r.floats[x.Index])
		case batch.Moved, batch.UnknownRef:
			r.forgetRef(r.seriesOf(x))
			again = append(again, r.floats[x.Index])
		}
	}
	r.floats = append(r.floats[:0], again...)
	r.rejects = r.rejects[:0]
}

// Presume makes Commit tell the shards that a sender's samples before some time are suspect, even if this request shows no sign of it.
func (r *Request) Presume(sender int, before int64) {
	r.claims.presumed = withEntry(r.claims.presumed, sender, before)
}

// Suspects reports whether Commit has met a sign that several writers are behind a sender of a ClaimingBody, and the last one's time.
func (r *Request) Suspects(sender int) (t int64, found bool) {
	t, found = r.claims.suspects[sender]
	return t, found
}
