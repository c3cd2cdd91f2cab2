package process

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/rpc"
)

// drainTimeout is how long requests in progress get when the process stops.
const drainTimeout = 5 * time.Second

// ErrAllStopping, as the cause of a role's context, says that no other member is left to take over from this one.
var ErrAllStopping = errors.New("the whole cluster is stopping")

// Farewell is how a process that has others to take over from it stops.
type Farewell struct {
	Stay   func(context.Context) // returns once the others can do without it; until then it fails /-/ready and goes on serving
	Notice time.Duration         // for which it then goes on in the same way
	Finish time.Duration         // that requests in progress then get, if that is more than usual
}

// HTTPConfig describes the HTTP port.
type HTTPConfig struct {
	Listen          string
	Tokens          api.Tokens
	NoAuth          bool // lets it listen off loopback without tokens
	TLSCert, TLSKey string
}

// Validate reports why the port must not be opened.
func (h HTTPConfig) Validate() error {
	if _, _, err := net.SplitHostPort(h.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	switch open := h.Tokens == (api.Tokens{}); {
	case open && !h.NoAuth && !rpc.IsLoopback(h.Listen):
		return fmt.Errorf("%s is not a loopback address, so set --read-token, --write-token or --admin-token (or --no-auth, to let anyone in)", h.Listen)
	case !open && h.NoAuth:
		return errors.New("--no-auth contradicts the tokens")
	case (h.TLSCert == "") != (h.TLSKey == ""):
		return errors.New("--tls-cert and --tls-key go together")
	}
	_, err := h.tlsConfig()
	return err
}

// tlsConfig returns nil for plain HTTP.
func (h HTTPConfig) tlsConfig() (*tls.Config, error) {
	if h.TLSCert == "" {
		return nil, nil
	}
	cert, err := tls.LoadX509KeyPair(h.TLSCert, h.TLSKey)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: tls.VersionTLS12}, nil
}

func (h HTTPConfig) listen() (net.Listener, error) {
	if err := h.Validate(); err != nil {
		return nil, err
	}
	secure, err := h.tlsConfig()
	switch {
	case err != nil:
		return nil, err
	case secure == nil:
		return net.Listen("tcp", h.Listen)
	}
	return tls.Listen("tcp", h.Listen, secure)
}

// API returns the HTTP handler, given the part of its settings that is the role's own.
func (p *Process) API(cfg api.Config) *api.Server {
	cfg.Tokens, cfg.Logger, cfg.Registerer = p.HTTP.Tokens, p.Logger, p.Registry
	cfg.Version, cfg.Revision = Build()
	ready := cfg.Ready
	cfg.Ready = func(ctx context.Context) error {
		if p.stopping.Load() {
			return errors.New("it is stopping")
		} else if ready == nil {
			return nil
		}
		return ready(ctx)
	}
	return api.New(cfg)
}

// Mortal is a part of a role whose end is the end of the process.
type Mortal interface {
	Done() <-chan struct{}
	Err() error
}

// Serve answers HTTP until ctx ends or the part does.
func (p *Process) Serve(ctx context.Context, handler *api.Server, part Mortal) error {
	server, failed := handler.HTTPServer(), make(chan error, 1)
	go func() { failed <- server.Serve(p.listener) }()
	p.Logger.Info("started", "role", p.Self.Role, "http", p.Self.HTTP, "cluster_address", p.Self.Address, "data", p.Dir)
	var err error
	select {
	case <-ctx.Done():
	case <-part.Done():
		if ctx.Err() == nil {
			err = part.Err()
		}
	case err = <-failed:
	}
	p.stopping.Store(true)
	patience := drainTimeout
	orderly := err == nil && !errors.Is(context.Cause(ctx), ErrAllStopping)
	if orderly && p.Farewell.Stay != nil {
		p.Farewell.Stay(context.WithoutCancel(ctx))
	}
	if orderly && p.Farewell.Notice > 0 {
		p.Logger.Info("stopping, once load balancers have had time to notice", "in", p.Farewell.Notice)
		time.Sleep(p.Farewell.Notice)
		patience = max(patience, p.Farewell.Finish)
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	if server.Shutdown(drain) != nil {
		server.Close()
	}
	return err
}
