package api

import (
	"fmt"
	"net/http"
	"strconv"
	"unicode/utf8"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/otlp"
	"harborline.example/tidemark/internal/write/remotewrite"
	"harborline.example/tidemark/internal/write/route"
)

const (
	plainText   = "text/plain; charset=utf-8"
	maxPairName = 256
)

func (s *Server) mountWrites() {
	s.receiver = remotewrite.New(s.cfg.Writer)
	s.Mount("POST /api/v1/write", Write, s.measured("write", s.remoteWrite))
	s.Mount("POST /api/v1/otlp/v1/metrics", Write, s.measured("otlp", s.otlpWrite))
}

func (s *Server) remoteWrite(w http.ResponseWriter, r *http.Request) int {
	version, err := remotewrite.Negotiate(r.Header.Get("Content-Type"), r.Header.Get("Content-Encoding"))
	if err != nil {
		return failure{status: http.StatusUnsupportedMediaType}.send(w, plainText, []byte(err.Error()+"\n"))
	}
	status := http.StatusNoContent
	commit, err := commitFor(r, &status)
	if err != nil {
		return failure{status: http.StatusBadRequest}.send(w, plainText, []byte(err.Error()+"\n"))
	}
	written, err := s.receiver.WriteBy(r.Context(), version, r.Body, commit)
	if version == remotewrite.V2 {
		w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(written.Floats))
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.Itoa(written.Histograms))
		w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", "0")
	}
	if err != nil {
		f := s.writeFailure(r, err)
		return f.send(w, plainText, []byte(f.message+"\n"))
	}
	w.WriteHeader(status)
	return status
}

// commitFor returns how to commit r. For a replica of a pair, that sets status to 202 if any sample is left to the other.
// Those count as written, or the sender would report them as lost.
func commitFor(r *http.Request, status *int) (func(*route.Request) (route.Written, error), error) {
	query := r.URL.Query()
	if !query.Has("pair") && !query.Has("replica") {
		return (*route.Request).Commit, nil
	}
	replica := route.Replica{Pair: query.Get("pair"), Name: query.Get("replica")}
	for _, name := range []string{replica.Pair, replica.Name} {
		if name == "" || len(name) > maxPairName || !utf8.ValidString(name) {
			return nil, fmt.Errorf("the parameters pair and replica go together, and each is 1 to %d bytes of UTF-8", maxPairName)
		}
	}
	return func(req *route.Request) (route.Written, error) {
		stored, standby, err := req.CommitFrom(replica)
		if standby != (route.Written{}) {
			*status = http.StatusAccepted
		}
		return route.Written{Floats: stored.Floats + standby.Floats, Histograms: stored.Histograms + standby.Histograms}, err
	}, nil
}

func (s *Server) otlpWrite(w http.ResponseWriter, r *http.Request) int {
	format, err := otlp.Negotiate(r.Header.Get("Content-Type"), r.Header.Get("Content-Encoding"))
	if err != nil {
		return failure{status: http.StatusUnsupportedMediaType}.send(w, format.ContentType(), format.Failure(err.Error()))
	}
	if err := otlp.Write(r.Context(), s.cfg.Writer, format, r.Body); err != nil {
		f := s.writeFailure(r, err)
		return f.send(w, format.ContentType(), format.Failure(f.message))
	}
	w.Header().Set("Content-Type", format.ContentType())
	_, _ = w.Write(format.Success())
	return http.StatusOK
}

// writeFailure answers 4xx only when a retry cannot help, since senders then drop
// the batch.
func (s *Server) writeFailure(r *http.Request, err error) failure {
	f := refusal("", err.Error())
	switch fault.KindOf(err) {
	case fault.KindInvalid:
		f = failure{status: http.StatusBadRequest, message: err.Error()}
	case fault.KindLimit:
		f = failure{status: http.StatusRequestEntityTooLarge, message: err.Error()}
	}
	s.writeLog.warn("write failed", "status", f.status, "from", r.RemoteAddr, "err", err)
	return f
}
