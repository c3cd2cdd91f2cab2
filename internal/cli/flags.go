package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/role/process"
)

// accessFlags guard an HTTP port.
type accessFlags struct {
	ReadToken  string `group:"Security" help:"Opens queries, status and /metrics. Once any token is set, every route but the health checks needs one."`
	WriteToken string `group:"Security" help:"Opens writes."`
	RulesToken string `group:"Security" help:"Opens what the read token does, and the editing and backtesting of rules."`
	AdminToken string `group:"Security" help:"Opens everything, including plan commands and profiling."`
	TokenFile  string `group:"Security" type:"existingfile" placeholder:"FILE" help:"More tokens, one a line after read, write, rules or admin. A role may have several, and changes need no restart."`
	NoAuth     bool   `group:"Security" help:"Serve HTTP off loopback without tokens: anyone who reaches the port may read, write and administer."`
	TLSCert    string `group:"Security" name:"tls-cert" type:"existingfile" placeholder:"FILE" help:"Serve HTTPS with this PEM certificate. Changes need no restart."`
	TLSKey     string `group:"Security" name:"tls-key" type:"existingfile" placeholder:"FILE" help:"The certificate's PEM key."`
	Secret     string `group:"Security" help:"The cluster secret, from which members authenticate and encrypt their traffic. Required off loopback, and for members of different users. Prefer the environment, which other users cannot see."`
}

func (a accessFlags) http(listen string) process.HTTPConfig {
	tokens := api.Tokens{}
	for scope, token := range map[api.Scope]string{api.Read: a.ReadToken, api.Write: a.WriteToken, api.Rules: a.RulesToken, api.Admin: a.AdminToken} {
		if token != "" {
			tokens[scope] = []string{token}
		}
	}
	return process.HTTPConfig{Listen: listen, Tokens: tokens, TokenFile: a.TokenFile, NoAuth: a.NoAuth, TLSCert: a.TLSCert, TLSKey: a.TLSKey}
}

// memberFlags are those of every role. The defaults in ${} are the role's own.
type memberFlags struct {
	Data          string     `default:"${data}" placeholder:"DIR" help:"The data folder (default ${default})."`
	Listen        string     `default:"${listen}" placeholder:"HOST:PORT" help:"The HTTP address (default ${default})."`
	ClusterListen string     `default:"${cluster_listen}" placeholder:"HOST:PORT" help:"The address for other members (default ${default})."`
	Advertise     string     `placeholder:"HOST:PORT" help:"How other members reach --cluster-listen, if not by that address or this host's name."`
	ID            cluster.ID `placeholder:"NAME" help:"The member's name. The default is the data folder's, or else the advertised address."`
	Memory        size       `placeholder:"8GiB" help:"Memory to stay within. The default is 60% of the machine's or container's. Too little refuses series, large queries and summaries."`
	LogLevel      slog.Level `default:"info" help:"debug, info, warn or error."`
	Realm         string     `hidden:"" help:"Talk to no member that has another realm."`
	accessFlags
	upgradeFlags
	lifeline
}

// lifeline ties a process to the one that started it.
type lifeline struct {
	Supervised bool `hidden:"" help:"Stop when standard input closes."`
}

func (l lifeline) hold(ctx context.Context) context.Context {
	if !l.Supervised {
		return ctx
	}
	ctx, stop := context.WithCancelCause(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop(process.ErrAllStopping)
	}()
	return ctx
}

// queueLog keeps a member from waiting for its log.
func (c *console) queueLog() (flush func()) {
	queue := process.NewLogQueue(c.err)
	c.err = queue
	return queue.Flush
}

// start applies the settings that belong to the whole process, and returns the context and settings of the role.
func (f memberFlags) start(c console) (context.Context, process.Config, error) {
	bytes, err := f.Memory.orDefault()
	if err != nil {
		return nil, process.Config{}, err
	}
	debug.SetMemoryLimit(bytes / 10 * 9) // The collector passes its limit for moments, and the runtime returns pages late.
	budget := memory.New(bytes)
	go budget.Watch(c)
	go process.PaceCollector(c)
	go process.UseHugePages(c)
	signal.Ignore(syscall.SIGPIPE) // or the member would die at its next line, once the reader of its log has gone
	cfg := process.Config{
		ID: f.ID, Dir: f.Data, ClusterListen: f.ClusterListen, Advertise: f.Advertise, Secret: f.Secret, HTTP: f.http(f.Listen), Memory: bytes,
		Budget: budget, Realm: f.Realm, RaiseLevel: f.RaiseLevel, Logger: slog.New(slog.NewTextHandler(c.err, &slog.HandlerOptions{Level: f.LogLevel})),
	}
	if err := cfg.Validate(); err != nil {
		return nil, cfg, fault.Invalid("%w", err)
	}
	return f.hold(c), cfg, nil
}

// size is a number of bytes, such as 512MiB or 8GB.
type size int64

const minMemory = 32 << 20

func (s *size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n < minMemory || n > 1<<50 {
		return fmt.Errorf("%q is not a size of at least 32MiB", text)
	}
	*s = size(n)
	return nil
}

func (s size) orDefault() (int64, error) {
	if s != 0 {
		return int64(s), nil
	}
	n, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("cannot tell how much memory there is, so give --memory: %w", err)
	}
	return int64(n / 10 * 6), nil
}
