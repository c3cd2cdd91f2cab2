package api

import (
	"net"
	"net/http"

	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/sched"
)

// isRule reports whether Grafana says that an alert rule asks.
func isRule(h http.Header) bool { return h.Get("FromAlert") == "true" }

func (s *Server) countConnection(c net.Conn, state http.ConnState) {
	if state != http.StateActive {
		intake.Of(c).Next()
	}
	switch state {
	case http.StateNew:
		s.connections.Add(1)
	case http.StateClosed, http.StateHijacked:
		s.connections.Add(-1)
	default:
	}
}

// Nothing else may take the last file descriptors, without which no sender could connect. From half of them every connection
// but a write's closes after its request. From three quarters a read is refused, or from seven eighths if it is a rule.
// Queries that have lost their summary may take half of the rest.

// usesOver reports whether connections take more than so many eighths of the file descriptors.
func (s *Server) usesOver(eighths int64) bool {
	return s.cfg.OpenFiles > 0 && s.connections.Load() > s.cfg.OpenFiles*eighths/8
}

func (s *Server) crowded() bool { return s.usesOver(6) }

// lastFiles is 0 until connections take seven eighths of the file descriptors. It then returns how many queries that have
// lost their summary may be open.
func (s *Server) lastFiles() int64 {
	if s.usesOver(7) {
		return max(s.cfg.OpenFiles/16, 1)
	}
	return 0
}

// leavingFiles refuses a look-up for the sake of writes. Only the engine knows whether a query has lost its summary.
func (s *Server) leavingFiles(isQuery bool, read func(http.ResponseWriter, *http.Request) int) func(http.ResponseWriter, *http.Request) int {
	return func(w http.ResponseWriter, r *http.Request) int {
		if !isQuery && (s.usesOver(7) || (s.crowded() && !isRule(r.Header))) {
			return sendFailure(w, classify(sched.ErrCrowded))
		}
		return read(w, r)
	}
}
