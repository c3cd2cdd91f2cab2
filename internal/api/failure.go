package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
)

// retryAfter is the hint on every 503, in seconds.
const retryAfter = "1"

// statusClientGone is what Prometheus records for a cancelled query.
const statusClientGone = 499

// maxMessage bounds the text of an error, which can quote labels of megabytes. A socket takes so much at once, however it is escaped.
const maxMessage = 16 << 10

// shortened keeps the two ends of a long text, which have the cause and the hint.
func shortened(text string) string {
	if len(text) <= maxMessage {
		return text
	}
	return strings.ToValidUTF8(fmt.Sprintf("%s[%d bytes left out]%s", text[:maxMessage/2], len(text)-maxMessage, text[len(text)-maxMessage/2:]), "")
}

// ErrNotFound marks the error of a request for something that does not exist.
var ErrNotFound = errors.New("not found")

// failure is an error as a client sees it.
type failure struct {
	status  int
	kind    string // Prometheus' errorType
	message string
}

func classify(err error) failure {
	_, timedOut := errors.AsType[promql.ErrQueryTimeout](err)
	_, cancelled := errors.AsType[promql.ErrQueryCanceled](err)
	switch kind := fault.KindOf(err); {
	case kind == fault.KindInvalid:
		return failure{http.StatusBadRequest, "bad_data", err.Error()}
	case kind == fault.KindRefused:
		return refusal("unavailable", err.Error())
	case errors.Is(err, ErrNotFound):
		return failure{http.StatusNotFound, "not_found", err.Error()}
	case timedOut:
		return refusal("timeout", err.Error())
	case errors.Is(err, context.DeadlineExceeded):
		return refusal("timeout", "query timed out")
	case cancelled || errors.Is(err, context.Canceled):
		return failure{statusClientGone, "canceled", err.Error()}
	}
	return failure{http.StatusUnprocessableEntity, "execution", err.Error()}
}

// refusal repeats the hint in the text, which is all that Grafana shows.
func refusal(kind, cause string) failure {
	return failure{http.StatusServiceUnavailable, kind, cause + "; retry after " + retryAfter + "s"}
}

func (f failure) send(w http.ResponseWriter, contentType string, body []byte) int {
	if f.status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", retryAfter)
	}
	w.Header().Set("Content-Type", contentType)
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(partTimeout)) // Its socket may be full of earlier replies.
	w.WriteHeader(f.status)
	_, _ = w.Write(body)
	return f.status
}

func sendFailure(w http.ResponseWriter, f failure) int {
	body, _ := json.Marshal(struct { // strings always encode
		Status string `json:"status"`
		Kind   string `json:"errorType"`
		Error  string `json:"error"`
	}{"error", f.kind, shortened(f.message)})
	return f.send(w, "application/json", body)
}

// SendError answers with Prometheus' error body and the status that err's
// fault.Kind calls for. It is for mounted handlers.
func SendError(w http.ResponseWriter, err error) { sendFailure(w, classify(err)) }

// invalid blames a parameter, in Prometheus' words.
func invalid(param string, err error) error {
	return fault.Invalid("invalid parameter %q: %w", param, err)
}
