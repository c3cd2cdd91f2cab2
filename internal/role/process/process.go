// Package process is what the three roles have in common: a locked data folder that remembers whose it is, the member
// port and the HTTP port, metrics, and an orderly stop. It refuses settings that would let a stranger in.
package process

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/prometheus/tsdb/fileutil"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// Config is the settings that every role has.
type Config struct {
	ID            cluster.ID // by default what Dir remembers, or else the advertised address
	Dir           string
	Zone          string
	ClusterListen string
	Advertise     string // by default ClusterListen, with the host's name in place of a wildcard
	Secret        string
	Realm         string      // see rpc.JoinRealm
	RaiseLevel    level.Level // an operator's word that a folder below this level may be raised to it
	HTTP          HTTPConfig
	Memory        int64          // bytes
	Budget        *memory.Budget // of Memory; nil in tests that run several members in one process
	Logger        *slog.Logger
}

// Process is a member's shell. The role fills it, then calls Serve and Close.
type Process struct {
	Config
	Self     cluster.Member
	Security *rpc.Security
	Server   *rpc.Server
	Pool     *rpc.Pool
	Level    *level.Tracker
	Registry *prometheus.Registry
	Farewell Farewell

	stopping atomic.Bool
	listener net.Listener
	tokens   *watched[api.Keyring]
	cert     *watched[tls.Certificate]
	agent    *member.Agent // nil until Join, and on a controller
	closers  []func() error
}

// Validate reports why the ports must not be opened.
func (cfg Config) Validate() error {
	return cmp.Or(cfg.HTTP.Validate(), cfg.checkSecret())
}

func (cfg Config) checkSecret() error {
	if cfg.Secret != "" {
		_, err := rpc.NewSecurity(cfg.Secret)
		return err
	}
	if _, _, err := net.SplitHostPort(cfg.ClusterListen); err != nil {
		return fmt.Errorf("--cluster-listen: %w", err)
	}
	if !rpc.IsLoopback(cfg.ClusterListen) {
		return fmt.Errorf("%s is not a loopback address, so set the cluster's --secret", cfg.ClusterListen)
	}
	return nil
}

func (cfg Config) security() (*rpc.Security, error) {
	secret, err := cfg.Secret, cfg.checkSecret()
	if err != nil {
		return nil, err
	}
	if secret == "" && rpc.KnowsUsers() {
		return nil, nil
	}
	if secret == "" {
		if secret, err = userSecret(); err != nil {
			return nil, fmt.Errorf("set the cluster's --secret, since none can be kept for this user: %w", err)
		}
	}
	return rpc.NewSecurity(secret)
}

// Open takes the data folder and both ports.
func Open(role cluster.Role, cfg Config) (_ *Process, err error) {
	p := &Process{Config: cfg, Registry: prometheus.NewRegistry()}
	defer func() {
		if err != nil {
			p.Close()
		}
	}()
	if p.Security, err = cfg.security(); err != nil {
		return nil, err
	}
	if err = p.listen(); err != nil {
		return nil, err
	}
	p.Defer(func() error { p.listener.Close(); return nil }) // Serve has closed it already, if it ran
	if p.Server, err = rpc.Listen(cfg.ClusterListen, p.Security); err != nil {
		return nil, err
	}
	p.Pool = rpc.NewPool(p.Security)
	rpc.JoinRealm(cfg.Realm, p.Server, p.Pool)
	p.Defer(p.Server.Close)
	p.Defer(p.Pool.Close)

	name, _, _ := net.SplitHostPort(cfg.Advertise)
	if name == "" {
		name, _ = os.Hostname()
	}
	p.Self = cluster.Member{Role: role, Zone: cfg.Zone, PID: os.Getpid(), Started: time.Now().UnixMilli(), Address: cmp.Or(cfg.Advertise, reachable(p.Server.Addr(), name))}
	p.Self.HTTP = reachable(p.listener.Addr().String(), name)
	p.Self.Release = Release()
	if role == cluster.Node {
		p.Self.Memory = cfg.Memory
	}
	if err := p.claimFolder(); err != nil {
		return nil, err
	}
	p.Logger = cfg.Logger.With("member", p.Self.ID)
	p.Server.SetLogger(p.Logger)
	p.Logger.Info("listening", "http", p.listener.Addr().String(), "cluster", p.Server.Addr())
	if p.Self.AfterCrash {
		p.Logger.Warn("the last process in this folder crashed or was killed")
	}
	p.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	cfg.Budget.Register(p.Registry)
	rpc.RegisterMetrics(p.Registry, p.Server, p.Pool)
	if role != cluster.Controller {
		sched.Process().Register(p.Registry)
	}
	return p, nil
}

// reachable puts a name, if there is one, in the place of a wildcard.
func reachable(addr, name string) string {
	host, port, _ := net.SplitHostPort(addr)
	if name != "" && net.ParseIP(host).IsUnspecified() {
		return net.JoinHostPort(name, port)
	}
	return addr
}

// claimFolder locks the data folder and settles the member's id.
func (p *Process) claimFolder() error {
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return err
	}
	lock, _, err := fileutil.Flock(filepath.Join(p.Dir, lockFile))
	if err != nil {
		return fmt.Errorf("%s is in use by another process: %w", p.Dir, err)
	}
	p.closers = slices.Insert(p.closers, 0, lock.Release)
	p.Self.AfterCrash = p.lastRunCrashed()
	if p.Level, err = level.Open(p.Dir, p.mayRaiseLevel()); err != nil {
		return err
	}
	p.Server.SetLevel(p.Level)
	p.Pool.SetLevel(p.Level)
	return p.settleIdentity()
}

// CheckFolder fails if the feature level of the data folder is why Open would. It writes nothing.
func (cfg Config) CheckFolder() error { return level.Check(cfg.Dir, cfg.mayRaiseLevel()) }

// mayRaiseLevel takes only the flag of this release, so one that is left in place does not raise the level at the next upgrade.
func (cfg Config) mayRaiseLevel() bool {
	return cfg.RaiseLevel == level.Oldest || !hasIdentity(cfg.Dir)
}

// Join starts the membership of a node or a gateway.
func (p *Process) Join(controllers []string) (*member.Agent, error) {
	agent, err := member.Start(member.Config{
		Self: p.Self, Dir: p.Dir, Controllers: controllers, Server: p.Server, Pool: p.Pool, Level: p.Level, Logger: p.Logger, Registerer: p.Registry,
		// A node that is still opening its store has nothing warm. With no hook, all would count as warm.
		Hooks: member.Hooks{Warm: func() []cluster.ShardID { return nil }},
	})
	if err == nil {
		p.agent = agent
		p.Defer(agent.Close)
	}
	return agent, err
}

// Defer adds to what Close does, last in first out.
func (p *Process) Defer(closer func() error) { p.closers = append(p.closers, closer) }

// Close stops everything, and logs what fails to stop cleanly.
func (p *Process) Close() {
	for _, closer := range slices.Backward(p.closers) {
		if err := closer(); err != nil {
			p.Logger.Warn("stopping", "err", err)
		}
	}
}

// Build returns the program's version and revision, as the Go toolchain recorded them.
func Build() (version, revision string) {
	version, revision = "(devel)", "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		version = cmp.Or(info.Main.Version, version)
		if i := slices.IndexFunc(info.Settings, func(s debug.BuildSetting) bool { return s.Key == "vcs.revision" }); i >= 0 {
			revision = info.Settings[i].Value
		}
	}
	return version, revision
}

// Release names the program for an operator. An untagged commit's version has its revision in it.
func Release() string {
	version, _ := Build()
	return version
}
