package api

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/sched"
)

// Limits on a read.
const (
	maxFormBytes  = 1 << 20
	maxQueryBytes = 768 << 10
	maxTimeout    = sched.MaxTimeout

	// maxTime leaves room to add and subtract times and durations.
	maxTime = math.MaxInt64 / 4
)

// The first and last times that Prometheus' Go client sends, which package time
// can print but not parse.
const (
	clientMinTime = "-292273086-05-16T16:47:06Z"
	clientMaxTime = "292277025-08-18T07:12:54.999999999Z"
)

// params reads the parameters of a request. Its first error sticks, so handlers
// read them all and check once.
type params struct {
	r   *http.Request
	err error

	body   []byte         // of a remote read
	listed *running.Entry // of a query
}

func readParams(w http.ResponseWriter, r *http.Request) *params {
	return readParamsUpTo(w, r, maxFormBytes)
}

func readParamsUpTo(w http.ResponseWriter, r *http.Request, most int64) *params {
	p := &params{r: r}
	r.Body = http.MaxBytesReader(w, r.Body, most)
	if r.URL.Path == remoteReadPath { // whatever its Content-Type says
		p.body, p.err = readBody(r)
	}
	err := r.ParseForm()
	if multi := r.ParseMultipartForm(most); err == nil && !errors.Is(multi, http.ErrNotMultipart) {
		err = multi
	}
	intake.From(r.Context()).Done()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		p.fail(fault.Refused("the form took too long to arrive"))
	} else if err != nil {
		p.fail(fault.Invalid("error parsing form values: %w", err))
	}
	return p
}

func (p *params) get(name string) string { return p.r.Form.Get(name) }

func (p *params) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

// check blames the parameter if err is not nil.
func (p *params) check(name string, err error) {
	if err != nil {
		p.fail(invalid(name, err))
	}
}

func (p *params) query() string {
	text := p.get("query")
	p.check("query", checkLength(text))
	return text
}

func checkLength(text string) error {
	if len(text) > maxQueryBytes {
		return fmt.Errorf("longer than %d bytes", maxQueryBytes)
	}
	return nil
}

// limit returns 0 for no limit.
func (p *params) limit() int {
	text := p.get("limit")
	if text == "" {
		return 0
	}
	n, err := strconv.Atoi(text)
	if err == nil && n < 0 {
		err = errors.New("limit must be non-negative")
	}
	p.check("limit", err)
	return min(n, math.MaxInt32)
}

func (p *params) flag(name string) bool {
	text := p.get(name)
	if text == "" {
		return false
	}
	on, err := strconv.ParseBool(text)
	p.check(name, err)
	return on
}

// everyReplica reports whether the request has dedup=false.
func (p *params) everyReplica() bool { return p.get("dedup") != "" && !p.flag("dedup") }

func (p *params) time(name string) int64 {
	t, err := parseTime(p.get(name))
	p.check(name, err)
	return t
}

func (p *params) timeOr(name string, absent int64) int64 {
	text := p.get(name)
	if text == "" {
		return absent
	}
	t, err := parseTime(text)
	if err != nil {
		p.check(name, fmt.Errorf("invalid time value for '%s': %w", name, err))
	}
	return t
}

func (p *params) timeout() time.Duration {
	text := p.get("timeout")
	if text == "" {
		return math.MaxInt64
	}
	d, err := parseDuration(text)
	if err == nil && d <= 0 {
		err = fmt.Errorf("timeout must be positive, got %s", d)
	}
	p.check("timeout", err)
	return d
}

// lookback returns 0 for the default.
func (p *params) lookback() int64 {
	text := p.get("lookback_delta")
	if text == "" {
		return 0
	}
	d, err := parseDuration(text)
	if err != nil {
		p.fail(fault.Invalid("error parsing lookback delta duration: %w", err))
	}
	if 0 < d && d < time.Millisecond {
		p.check("lookback_delta", errors.New("the smallest is one millisecond"))
	}
	return max(0, d.Milliseconds())
}

// parseTime reads Unix seconds or RFC 3339, and returns milliseconds within
// ±maxTime.
func parseTime(text string) (int64, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(seconds) {
		if math.Abs(seconds) >= maxTime/1000 {
			return int64(math.Copysign(1, seconds)) * maxTime, nil
		}
		whole, fraction := math.Modf(seconds)
		return int64(whole)*1000 + int64(math.Round(fraction*1000)), nil
	}
	if t, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return t.UnixMilli(), nil
	}
	switch text {
	case clientMinTime:
		return -maxTime, nil
	case clientMaxTime:
		return maxTime, nil
	}
	return 0, fmt.Errorf("cannot parse %.100q to a valid timestamp", text)
}

// parseDuration reads seconds or a PromQL duration.
func parseDuration(text string) (time.Duration, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		d, err := model.ParseDuration(text)
		if err != nil {
			return 0, fmt.Errorf("cannot parse %.100q to a valid duration", text)
		}
		return time.Duration(d), nil
	}
	if ns := seconds * 1e9; math.Abs(ns) < math.MaxInt64 {
		return time.Duration(ns), nil
	}
	return 0, fmt.Errorf("cannot parse %.100q to a valid duration. It overflows int64", text)
}
