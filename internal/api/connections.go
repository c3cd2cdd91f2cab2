package api

import (
	"net"
	"net/http"

	"harborline.example/tidemark/internal/fault"
)

var errConnections = fault.Refused("this gateway is overloaded with connections, and writes go first")

// isRule reports whether Grafana says that an alert rule asks.
func isRule(h http.Header) bool { return h.Get("FromAlert") == "true" }

func (s *Server) countConnection(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.connections.Add(1)
	case http.StateClosed, http.StateHijacked:
		s.connections.Add(-1)
	default:
	}
}

// leavingFiles keeps reads from taking the last file descriptors, without which no sender could connect. From half of them a
// read's connection closes after it, and from three quarters it is refused, or from seven eighths if it is a rule.
func (s *Server) leavingFiles(read func(http.ResponseWriter, *http.Request) int) func(http.ResponseWriter, *http.Request) int {
	return func(w http.ResponseWriter, r *http.Request) int {
		open, limit := s.connections.Load(), s.cfg.OpenFiles
		if limit == 0 || open <= limit/2 {
			return read(w, r)
		}
		if w.Header().Set("Connection", "close"); open > limit/8*7 || open > limit/4*3 && !isRule(r.Header) {
			return sendFailure(w, classify(errConnections))
		}
		return read(w, r)
	}
}
