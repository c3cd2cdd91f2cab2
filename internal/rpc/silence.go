package rpc

import (
	"time"

	"harborline.example/tidemark/internal/pulse"
)

// A caller with reads under way is dropped once it has been silent at so many checks in a row. They are counted, and not
// timed, so that a pause of this process is one check. While no caller is silent, checks share the wake-up of the process'
// other chores.
const (
	silentChecks   = 9
	checkEvery     = 500 * time.Millisecond
	calmCheckEvery = time.Second
)

// watchCallers hangs up on callers that have stopped running. Such a caller's kernel would keep the connection open, and its
// calls would keep their memory, for which the reads of other callers wait. It returns when the server closes.
func (s *Server) watchCallers() {
	for period := calmCheckEvery; pulse.Sleep(s.ctx, pulse.Until(period)); {
		period = calmCheckEvery
		for peer := range s.readers.Range {
			if peer.(*session).checkSilence() {
				period = checkEvery
			}
		}
	}
}

// checkSilence reports whether the caller has reads under way, and has sent nothing since the last check.
func (s *session) checkSilence() bool {
	if s.heard.Swap(false) || s.idle() {
		s.silent = 0
		return false
	}
	s.silent++
	if s.silent < silentChecks {
		s.post(frame{kind: kindPing})
	} else {
		s.hangUp()
	}
	return true
}
