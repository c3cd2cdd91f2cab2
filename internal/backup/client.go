// Package backup moves samples between a cluster and files: Save makes a backup, Restore loads one, and Import loads
// Prometheus blocks. All three are clients of one gateway, and wait out its refusals.
//
// A finished backup holds every sample that was acknowledged before Save was first run on its folder, and that has not
// passed retention since. Restore and Import send remote write, so a repeated sample counts once and both are safe to
// run again. Each replica's stream is saved and loaded as it is, so the order of such loads cannot matter.
// unnamed.go chooses the stream of samples with no replica's name. docs/backup.md is the manual.
package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/backup/export"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/write/route"
)

const (
	maxReply     = 1 << 30
	firstPause   = 100 * time.Millisecond
	longestPause = 5 * time.Second
)

// Job is one run against a gateway.
type Job struct {
	URL, Token string
	Client     *http.Client // with a timeout
	// Tenant is what Client names in every request, if anything.
	Tenant string
	// Timeout is for how long one request is tried again. The very first goes by IsPassingDrop, so that a wrong URL fails at once.
	Timeout time.Duration

	// Restart makes an import send again what an earlier run has stored.
	Restart bool
	// Only limits an import to the blocks that have these external labels. An empty value stands for none.
	Only map[string]string
	// KeepLabels lets an import go on although the cluster has its targets under other labels.
	KeepLabels bool

	// Progress may be read while the job runs.
	Progress Progress

	// allTenants asks for as many tenants as the token opens, unless Client names one.
	allTenants bool
	// tenant narrows the requests to one of several tenants that the token or Client names.
	tenant string
	// hasReached says that a gateway has answered, so URL is right.
	hasReached bool
	window     window
	// pin holds the requests to the tenants that begin was told of.
	pin string
}

// Progress is how far a Job has come.
type Progress struct {
	Done, Total atomic.Int64           // parts for Save, and samples otherwise
	Samples     atomic.Int64           // saved or stored
	Waiting     atomic.Pointer[string] // why a request was last tried again; the reader may clear it
}

// reply is an answer that trying again would not change.
type reply struct {
	status int
	header http.Header
	body   []byte
}

// err is nil for a 2xx reply.
func (r reply) err() error {
	if r.status/100 == 2 {
		return nil
	}
	var failure struct{ Error string }
	if json.Unmarshal(r.body, &failure) != nil || failure.Error == "" {
		failure.Error = fmt.Sprintf("%.500s", bytes.TrimSpace(r.body))
	}
	kind := fault.KindOther
	if strings.HasPrefix(failure.Error, route.ErrSlowLoad.Error()) {
		return fault.Refused("the gateway answered %d: %w", r.status, route.ErrSlowLoad)
	}
	switch why, full := strings.CutPrefix(failure.Error, route.ErrSeriesLimit.Error()); {
	case full: // until loaded series retire
		return fault.Refused("the gateway answered %d: %w%s", r.status, route.ErrSeriesLimit, why)
	case r.status == http.StatusUnauthorized || r.status == http.StatusForbidden:
		kind = fault.KindInvalid
	case r.status >= 500 || r.status == http.StatusTooManyRequests:
		kind = fault.KindRefused
	}
	return fault.New(kind, "the gateway answered %d: %s", r.status, failure.Error)
}

// once sends a GET, or with a contentType a remote write. Its error is always worth another try.
func (j *Job) once(ctx context.Context, path, contentType string, body []byte) (reply, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, j.URL+path, bytes.NewReader(body))
	if err != nil {
		return reply{}, fault.Invalid("--url: %w", err)
	}
	if contentType != "" {
		req.Method = http.MethodPost
		req.Header = http.Header{"Content-Type": {contentType}, "Content-Encoding": {"snappy"}}
	}
	if contentType == "" { // A load is compared with all that is stored.
		req.URL.RawQuery = strings.TrimPrefix(req.URL.RawQuery+"&"+api.WithExpired, "&")
	}
	if j.tenant != "" {
		req.Header.Set(api.TenantHeader, j.tenant)
	}
	if j.allTenants {
		req.URL.RawQuery = strings.TrimPrefix(req.URL.RawQuery+"&"+api.AllTenants, "&")
	}
	if j.pin != "" {
		req.URL.RawQuery = strings.TrimPrefix(req.URL.RawQuery+"&"+j.pin, "&")
	}
	if j.Token != "" {
		req.Header.Set("Authorization", "Bearer "+j.Token)
	}
	resp, err := j.Client.Do(req)
	if err != nil {
		return reply{}, fault.Refused("cannot reach a gateway: %w", err)
	}
	defer resp.Body.Close()
	r := reply{status: resp.StatusCode, header: resp.Header}
	if r.body, err = io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxReply)); err != nil {
		return reply{}, fault.Refused("the gateway's reply was cut off: %w", err)
	}
	if err := r.err(); fault.KindOf(err) == fault.KindRefused {
		return reply{}, err
	}
	return r, nil
}

// call is once, repeated until the job times out.
func (j *Job) call(ctx context.Context, path, contentType string, body []byte) (reply, error) {
	return j.callUnless(ctx, func(error) bool { return false }, path, contentType, body)
}

// callUnless is call, but it returns at once an error that the caller deals with.
func (j *Job) callUnless(ctx context.Context, dealsWith func(error) bool, path, contentType string, body []byte) (reply, error) {
	deadline := time.Now().Add(j.Timeout)
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		r, err := j.once(ctx, path, contentType, body)
		if err == nil || dealsWith(err) || time.Now().After(deadline) {
			return r, err
		}
		select {
		case <-ctx.Done():
			return reply{}, context.Cause(ctx)
		case <-time.After(pause):
			j.Progress.Waiting.Store(new(err.Error()))
		}
	}
}

// begin asks for the description on which a backup or a load relies. All later requests are for its tenants, or fail.
func (j *Job) begin(ctx context.Context, ask func(context.Context, caller) (export.Description, error)) (export.Description, error) {
	j.pin = ""
	d, err := ask(ctx, j.open)
	if err == nil && d.Tenants.Known() {
		j.pin = api.PinTenants(d.Tenants.Scope)
	}
	return d, err
}

// open is call for a request that may be the job's first.
func (j *Job) open(ctx context.Context, path, contentType string, body []byte) (reply, error) {
	tries := 0
	givesUp := func(err error) bool {
		tries++
		return !j.hasReached && !IsPassingDrop(err, tries)
	}
	r, err := j.callUnless(ctx, givesUp, path, contentType, body)
	j.hasReached = j.hasReached || err == nil
	return r, err
}

// IsPassingDrop reports whether a command's first request is worth repeating after so many tries: its connection was made, and
// then dropped. A gateway that restarts does that once, and a port that speaks no HTTP every time.
func IsPassingDrop(err error, tries int) bool {
	const mostTries = 4
	isReset := errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	isClosed := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	return (isReset || isClosed) && tries < mostTries
}

// describe asks what the cluster holds, by open or call.
func describe(ctx context.Context, by caller) (export.Description, error) {
	return describeAt(ctx, by, export.Path)
}

// describeGrids is describe with Generations that are up to date. It needs every shard.
func describeGrids(ctx context.Context, by caller) (export.Description, error) {
	return describeAt(ctx, by, export.Path+"?follows=true")
}

type caller = func(ctx context.Context, path, contentType string, body []byte) (reply, error)

func describeAt(ctx context.Context, by caller, path string) (d export.Description, err error) {
	r, err := by(ctx, path, "", nil)
	if err == nil {
		err = r.err()
	}
	if err == nil && (json.Unmarshal(r.body, &d) != nil || d.Parts < 1 || d.Parts > maxParts) {
		err = fault.Invalid("what answers at --url is not a Tidemark gateway")
	}
	if err == nil && d.Level < level.Oldest {
		err = fault.Invalid("the cluster is below feature level %d, so use the program that it runs, or finish its upgrade first", level.Oldest)
	}
	return d, err
}
