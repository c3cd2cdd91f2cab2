// Package client speaks remote write and the Prometheus query API as Prometheus and Grafana do.
//
// It spreads requests over several URLs, makes exactly one attempt per call and leaves retries and timing to the
// caller. A Client is safe for concurrent use.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"

	"harborline.example/tidemark/internal/redirect"
)

// Timeout bounds every request. It is the default of both Grafana's data proxy and Prometheus' remote write.
const Timeout = 30 * time.Second

// Config says where the system under test listens.
type Config struct {
	// QueryURLs are base URLs, to which /api/v1/query and the like are added.
	QueryURLs []string
	// WriteURLs are complete remote-write URLs. The default is /api/v1/write under each query URL.
	WriteURLs []string
	// Token is sent as a bearer token, if set.
	Token string
}

// Client sends requests to one system.
type Client struct {
	cfg             Config
	http            *http.Client
	queries, writes atomic.Uint64
	unzippers       sync.Pool
	apart           *Client // for Query.Apart
}

// New checks the URLs and returns a client.
func New(cfg Config) (*Client, error) {
	if len(cfg.QueryURLs) == 0 {
		return nil, errors.New("no query URL")
	}
	c := &Client{cfg: Config{Token: cfg.Token, WriteURLs: cfg.WriteURLs}}
	for _, base := range cfg.QueryURLs {
		base = strings.TrimRight(base, "/")
		c.cfg.QueryURLs = append(c.cfg.QueryURLs, base)
		if len(cfg.WriteURLs) == 0 {
			c.cfg.WriteURLs = append(c.cfg.WriteURLs, base+"/api/v1/write")
		}
	}
	for _, list := range [][]string{c.cfg.QueryURLs, c.cfg.WriteURLs} {
		for _, text := range list {
			if u, err := url.Parse(text); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
				return nil, fmt.Errorf("%q is not an http or https URL", text)
			}
		}
	}
	c.apart = &Client{cfg: c.cfg}
	c.connect()
	c.apart.connect()
	return c, nil
}

func (c *Client) connect() {
	c.http = &http.Client{Timeout: Timeout, CheckRedirect: redirect.Repeat, Transport: &http.Transport{
		MaxIdleConnsPerHost: 8192,
		IdleConnTimeout:     50 * time.Second,
		DisableCompression:  true, // exchange unzips, with pooled readers
	}}
	c.unzippers.New = func() any { return new(gzip.Reader) }
}

// Close drops the idle connections.
func (c *Client) Close() {
	c.http.CloseIdleConnections()
	c.apart.http.CloseIdleConnections()
}

// StatusError is an answer other than 2xx.
type StatusError struct {
	Code int
	Text string
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.Code, e.Text) }

// Retryable reports whether a remote-write sender would try again after err.
func Retryable(err error) bool {
	var status *StatusError
	return !errors.As(err, &status) || status.Code >= 500 || status.Code == http.StatusTooManyRequests
}

// Write sends one snappy-compressed remote-write request, of version 2.0 if v2 is set.
func (c *Client) Write(ctx context.Context, body []byte, v2 bool) error {
	header := http.Header{
		"Content-Encoding":                  {"snappy"},
		"Content-Type":                      {"application/x-protobuf"},
		"X-Prometheus-Remote-Write-Version": {"0.1.0"},
	}
	if v2 {
		header.Set("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
		header.Set("X-Prometheus-Remote-Write-Version", "2.0.0")
	}
	reply, err := c.exchange(ctx, http.MethodPost, next(c.cfg.WriteURLs, &c.writes), header, body, io.Discard)
	if err == nil && v2 && reply.Get("X-Prometheus-Remote-Write-Samples-Written") == "" {
		return &StatusError{http.StatusUnsupportedMediaType, "the receiver does not confirm remote write 2.0"}
	}
	return err
}

// Get returns the body of a path under a query URL.
func (c *Client) Get(ctx context.Context, path string) ([]byte, error) {
	return c.Do(ctx, http.MethodGet, path)
}

// Do is Get with another method.
func (c *Client) Do(ctx context.Context, method, path string) ([]byte, error) {
	var body bytes.Buffer
	_, err := c.exchange(ctx, method, next(c.cfg.QueryURLs, &c.queries)+path, http.Header{}, nil, &body)
	return body.Bytes(), err
}

// getJSON decodes the answer at path, or its data member if it has Prometheus' envelope.
func (c *Client) getJSON(ctx context.Context, path string, into any) error {
	body, err := c.Get(ctx, path)
	if err != nil {
		return fmt.Errorf("get %s: %w", path, err)
	}
	var envelope struct{ Data json.RawMessage }
	if json.Unmarshal(body, &envelope) == nil && envelope.Data != nil {
		body = envelope.Data
	}
	if err := json.Unmarshal(body, into); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func next(urls []string, turn *atomic.Uint64) string { return urls[turn.Add(1)%uint64(len(urls))] }

// exchange makes one request and copies the unzipped body of a 2xx answer to sink.
func (c *Client) exchange(ctx context.Context, method, target string, header http.Header, body []byte, sink io.Writer) (http.Header, error) {
	req, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header = header
	header.Set("Accept-Encoding", "gzip")
	header["Idempotency-Key"] = nil // not sent; lets the transport redial when an idle connection has just been closed
	if c.cfg.Token != "" {
		header.Set("Authorization", "Bearer "+c.cfg.Token)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	var content io.Reader = resp.Body
	if arrival, ok := ctx.Value(arrivalKey{}).(*arrival); ok {
		arrival.body, content = resp.Body, arrival
	}
	if resp.Header.Get("Content-Encoding") == "gzip" && resp.StatusCode != http.StatusNoContent {
		unzip := c.unzippers.Get().(*gzip.Reader)
		defer c.unzippers.Put(unzip)
		if err := unzip.Reset(content); err != nil {
			return nil, fmt.Errorf("unzip the answer: %w", err)
		}
		content = unzip
	}
	if resp.StatusCode/100 != 2 {
		text, _ := io.ReadAll(io.LimitReader(content, 400))
		return nil, &StatusError{resp.StatusCode, strings.TrimSpace(string(text))}
	}
	if _, err := io.Copy(sink, content); err != nil {
		return nil, fmt.Errorf("read the answer: %w", err)
	}
	return resp.Header, nil
}

// SleepUntil waits for a moment, and reports false if ctx ends first.
func SleepUntil(ctx context.Context, t time.Time) bool {
	if wait := time.Until(t); wait > 0 {
		timer := time.NewTimer(wait)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
