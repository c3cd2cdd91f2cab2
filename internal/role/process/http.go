package process

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/rpc"
)

// drainTimeout is how long requests in progress get when the process stops.
const drainTimeout = 5 * time.Second

// ErrAllStopping, as the cause of a role's context, says that no other member is left to take over from this one.
var ErrAllStopping = errors.New("the whole cluster is stopping")

// HTTPConfig describes the HTTP port.
type HTTPConfig struct {
	Listen          string
	Tokens          api.Tokens
	TokenFile       string // has more tokens, which may change
	NoAuth          bool   // lets it listen off loopback without tokens
	TLSCert, TLSKey string
}

// Validate reports why the port must not be opened.
func (h HTTPConfig) Validate() error {
	if _, _, err := net.SplitHostPort(h.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	switch open := !h.guarded(); {
	case open && !h.NoAuth && !rpc.IsLoopback(h.Listen):
		return fmt.Errorf("%s is not a loopback address, so set --token-file, --read-token, --write-token or --admin-token (or --no-auth, to let anyone in)", h.Listen)
	case !open && h.NoAuth:
		return errors.New("--no-auth contradicts the tokens")
	case (h.TLSCert == "") != (h.TLSKey == ""):
		return errors.New("--tls-cert and --tls-key go together")
	}
	_, _, err := h.readFiles()
	return err
}

func (h HTTPConfig) guarded() bool { return len(h.Tokens) > 0 || h.TokenFile != "" }

// readFiles returns nil for what is not set.
func (h HTTPConfig) readFiles() (tokens *watched[api.Keyring], cert *watched[tls.Certificate], err error) {
	if h.TokenFile != "" {
		tokens, err = newWatched("--token-file", func(texts []string) (api.Keyring, error) { return api.ParseTokens(texts[0]) }, h.TokenFile)
	}
	if h.TLSCert != "" && err == nil {
		cert, err = newWatched("--tls-cert and --tls-key", func(texts []string) (tls.Certificate, error) {
			return tls.X509KeyPair([]byte(texts[0]), []byte(texts[1]))
		}, h.TLSCert, h.TLSKey)
	}
	return tokens, cert, err
}

func (p *Process) listen() (err error) {
	if err = p.HTTP.Validate(); err != nil {
		return err
	}
	if p.tokens, p.cert, err = p.HTTP.readFiles(); err != nil {
		return err
	}
	cfg := net.ListenConfig{Control: keepLittleUnsent}
	cfg.SetMultipathTCP(false) // Such a listener does not hand the option on to its connections.
	if p.listener, err = cfg.Listen(context.Background(), "tcp", p.HTTP.Listen); err != nil {
		return err
	}
	p.listener = intake.Listen(p.listener)
	if p.cert != nil {
		p.listener = tls.NewListener(p.listener, &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return p.cert.value.Load(), nil }, MinVersion: tls.VersionTLS12,
		})
	}
	return nil
}

// keepLittleUnsent makes the connections of a listener take a write only as the client reads. The kernel would take megabytes
// at once and then nothing for as long as a third of them need, in which a steady client looks stalled.
func keepLittleUnsent(_, _ string, socket syscall.RawConn) (err error) {
	failed := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 128<<10) })
	return cmp.Or(failed, err)
}

// grants looks into the token file itself before it calls a token unknown, because a sender drops the batch that gets a 401.
func (p *Process) grants(fromFlags api.Keyring, token string) []api.Grant {
	grants := fromFlags.Grants(token)
	if p.tokens == nil {
		return grants
	}
	grants = append(grants, p.tokens.value.Load().Grants(token)...)
	if len(grants) > 0 || token == "" {
		return grants
	}
	latest, _ := p.tokens.parseFiles(p.tokens.read()) // A broken file has no tokens, and watch reports it.
	return latest.Grants(token)
}

// API returns the HTTP handler, given the part of its settings that is the role's own.
func (p *Process) API(cfg api.Config) *api.Server {
	cfg.Logger = p.Logger
	cfg.Registerer = p.Registry
	cfg.Memory = p.Memory
	cfg.Budget = p.Budget
	if p.HTTP.guarded() {
		fromFlags := p.HTTP.Tokens.Keyring()
		cfg.Grants = func(token string) []api.Grant { return p.grants(fromFlags, token) }
	}
	if p.agent != nil {
		cfg.DefaultTenant = p.agent.DefaultTenant
	}
	cfg.Version, cfg.Revision = Build()
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an unknown resource.
	cfg.OpenFiles = int64(min(files.Cur, math.MaxInt32))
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
	if !p.HTTP.guarded() && !p.HTTP.NoAuth {
		server.Handler = api.OnlyLocalNames(server.Handler)
	}
	p.markRun(servingLength)
	var door door
	door.guard(server)
	go func() { failed <- server.Serve(p.listener) }()
	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go p.tokens.watch(watching, "tokens", p.Logger, p.Registry)
	go p.cert.watch(watching, "certificate", p.Logger, p.Registry)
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
	if err == nil {
		p.markRun(stoppedLength)
	}
	timeout := drainTimeout
	orderly := err == nil && !errors.Is(context.Cause(ctx), ErrAllStopping)
	if orderly && p.Farewell.Stay != nil {
		p.Farewell.Stay(context.WithoutCancel(ctx))
	}
	if orderly && p.Farewell.Notice > 0 {
		p.Logger.Info("stopping, once load balancers have had time to notice", "in", p.Farewell.Notice)
		door.giveNotice(p.Farewell.Notice)
		timeout = max(timeout, p.Farewell.Finish)
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if server.Shutdown(drain) != nil {
		server.Close()
	}
	return err
}
