package rule

import (
	"harborline.example/tidemark/internal/batch"
)

// An OTLP stream has its series to itself, and one of its processes at a time. A sample that is turned away goes to a series
// with more labels. These hold whatever the order of the requests, and model_test.go in package write/otlp checks them:
//
//  1. Apart: no series has samples of two streams, but for versions of one (versions.go), nor by turns of two processes that their start times tell apart.
//  2. Together: processes that never ran side by side share a series, and a stale marker begins no other.
//  3. Sending again changes nothing.
//  4. A stream that was set apart stays so, even when this state is lost to retirement or a restore. What the state cannot
//     tell, the gateway finds out from the other series.
//  5. Whole: the series of one data point go the same way. One of them decides, and the others follow it.

// Stream is where an exclusive sender's series is.
type Stream interface {
	// Put stores a sample, or says why not.
	Put(Sample) batch.Cause
	// Has reports whether the series has that very sample.
	Has(Sample) bool
}

// MayFollow reports whether the series would take a sample with the role batch.Follows from a sender.
func (p *Series) MayFollow(sender uint32) bool {
	writer := p.writer
	if p.old != nil {
		writer = p.old.Handover().Writer
	} else if p.draft != nil {
		writer = p.draft.ahead.writer
	}
	return writer == 0 || writer == sender || p.lives.followed
}

// Claim is Offer for an exclusive sender and a series that is not Released. After batch.Unsure the sample must be offered
// again, with its sender's Past.
func (p *Series) Claim(from batch.Sender, s Sample, st Stream) batch.Cause {
	ls, follows := &p.lives, from.Role == batch.Follows
	free := p.writer == 0
	if free {
		*ls = lives{horizon: p.newest.T, taken: p.newest.T}
	}
	mine := free || p.writer == from.Replica || follows && p.MayFollow(from.Replica)
	// The state does not say whose such a sample is.
	resent := !follows && ((free || !mine) && s.T <= ls.taken || mine && from.Start != 0 && s.T <= ls.horizon) && st.Has(s)
	// Nor does it say whether the series has been another's, or whether those that should follow it are.
	vacated := !follows && free && (ls.horizon != None || from.Leads)
	heir := !mine && !follows && ls.mayInherit(from, s, p.newest)
	switch {
	case from.Past == 0 && (resent || vacated || heir):
		return batch.Unsure
	case resent && from.Past&batch.Then == 0:
		return 0
	case !mine && (!heir || from.Past&batch.WasTaken != 0), vacated && from.Past&(batch.WasTaken|batch.WasBeside) == batch.WasTaken:
		return ls.refuse(from)
	case vacated && from.Past&batch.WasBeside != 0:
		return batch.Beside
	}
	ends := s.stale() || from.Role == batch.Fails
	var cause batch.Cause
	if from.Start != 0 && ends {
		cause = ls.judgeEnd(from, s, st)
	} else if from.Start != 0 {
		cause = ls.judge(from, s, st)
	}
	if cause == batch.Beside && heir && !from.Kin.Interchangeable() {
		return ls.refuse(from) // Only the writer's version may get Beside, or a retry would get Taken.
	} else if cause == 0 {
		cause = st.Put(s)
	}
	if cause != 0 {
		ls.parted = ls.parted || cause == batch.Beside
		return cause
	}
	if !heir {
		p.writer, ls.followed, ls.kin = from.Replica, follows, from.Kin
	} else if s.T > p.newest.T {
		p.inherit(from.Replica, s)
	}
	if from.Start != 0 && !ends {
		ls.note(from, s)
	}
	if s.T > p.newest.T {
		p.newest = s.Flat()
	}
	return 0
}
