package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/bench/demo"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/role/local"
	"harborline.example/tidemark/internal/role/process"
)

type upCmd struct {
	Nodes       count      `placeholder:"N" help:"Storage nodes: as many as last time, or 3. Fewer than 3 do not survive the loss of one."`
	Gateways    count      `placeholder:"N" help:"Gateways: as many as last time, or 1."`
	Controllers int        `placeholder:"N" help:"Controllers: 1 (the default) or 3."`
	Data        string     `placeholder:"DIR" help:"The data folder: tidemark-data, or with --demo a temporary one."`
	Listen      string     `default:"127.0.0.1:9290" placeholder:"HOST:PORT" help:"Gateway i listens on PORT+i (default ${default})."`
	Demo        bool       `help:"Send a small invented workload, and print how the plan follows it."`
	Memory      size       `placeholder:"8GiB" help:"Memory for the whole cluster. The default is 60% of the machine's."`
	LogLevel    slog.Level `default:"info" help:"debug, info, warn or error."`
	clusterFlags
	nodeFlags
	gatewayFlags
	accessFlags
	upgradeFlags
	lifeline

	program, host, realm string
	port                 int
	memory               int64
	wasReady             atomic.Bool // from then on, empty folders are no reason for a new cluster
}

// prepare checks the flags and works out what follows from them.
func (cmd *upCmd) prepare() (err error) {
	var port string
	if err = cmp.Or(process.Config{HTTP: cmd.http(cmd.Listen), Secret: cmd.Secret, ClusterListen: "127.0.0.1:0"}.Validate(), cmd.check()); err != nil {
		return fault.Invalid("%w", err)
	}
	cmd.host, port, _ = net.SplitHostPort(cmd.Listen)
	cmd.port, err = strconv.Atoi(port)
	switch {
	case err != nil || cmd.port < 1 || cmd.port+int(cmd.Gateways) > 1<<16:
		return fault.Invalid("--listen needs a port from 1 to 65535, with room for every gateway")
	case cmd.Controllers != 0 && cmd.Controllers != 1 && cmd.Controllers != 3:
		return fault.Invalid("--controllers must be 1 or 3")
	case cmd.Demo && cmd.ReadToken+cmd.WriteToken+cmd.RulesToken+cmd.AdminToken+cmd.TokenFile+cmd.TLSCert != "":
		return fault.Invalid("--demo works without tokens and TLS only")
	}
	// Otherwise whatever holds the port could be taken for our gateway.
	for i := range max(int(cmd.Gateways), 1) {
		l, err := net.Listen("tcp", cmd.gatewayAddress(i))
		if err != nil {
			return fmt.Errorf("%w; choose another --listen", err)
		}
		l.Close()
	}
	if cmd.program, err = os.Executable(); err != nil {
		return err
	}
	// Every local user can read the realm from a member's command line, so only a secret keeps them out.
	cmd.realm, cmd.Secret = rand.Text(), cmp.Or(cmd.Secret, rand.Text()+rand.Text())
	cmd.memory, err = cmd.Memory.orDefault()
	return err
}

func (cmd *upCmd) Run(c console) (err error) {
	if err := cmd.prepare(); err != nil {
		return err
	}
	if cmd.Demo && cmd.Data == "" {
		if cmd.Data, err = os.MkdirTemp("", "tidemark-demo-"); err != nil {
			return err
		}
		defer os.RemoveAll(cmd.Data)
	}
	cmd.Data = cmp.Or(cmd.Data, "tidemark-data")
	if err := cmd.checkLevel(); err != nil {
		return err
	}
	return local.Run(cmd.hold(c), local.Config{
		Dir: cmd.Data, Counts: local.Counts{Nodes: int(cmd.Nodes), Gateways: int(cmd.Gateways), Controllers: cmd.Controllers},
		GatewayPort: cmd.port, Command: cmd.command, Ready: cmd.ready, Out: c.out,
		OnReady: func(ctx context.Context, all []local.Slot) error {
			m, err := cmd.savedMap(all)
			if err != nil {
				return err
			}
			cmd.wasReady.Store(true)
			cmd.greet(c.out, all, m.Retention)
			for _, sentence := range m.IgnoredFlags() {
				fmt.Fprintln(c.out, sentence)
			}
			if cmd.Demo {
				return demo.Run(ctx, cmd.url(0), c.out)
			}
			return nil
		},
	})
}

// checkLevel fails if no controller would open its folder, before anything is written to the cluster's.
func (cmd *upCmd) checkLevel() (err error) {
	entries, _ := os.ReadDir(cmd.Data) // local.Run reports a folder that it cannot read.
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), string(cluster.Controller)+"-") {
			continue
		}
		err = process.Config{Dir: filepath.Join(cmd.Data, entry.Name()), RaiseLevel: cmd.RaiseLevel}.CheckFolder()
		if err == nil {
			break
		}
	}
	return err
}

func (cmd *upCmd) gatewayAddress(i int) string {
	return net.JoinHostPort(cmd.host, strconv.Itoa(cmd.port+i))
}

// url is how this machine reaches a gateway.
func (cmd *upCmd) url(i int) string {
	scheme, host := "http://", cmd.host
	if cmd.TLSCert != "" {
		scheme = "https://"
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return scheme + net.JoinHostPort(host, strconv.Itoa(cmd.port+i))
}

func (cmd *upCmd) greet(out io.Writer, all []local.Slot, retention int64) {
	nodes, gateways := len(local.OfRole(all, cluster.Node)), len(local.OfRole(all, cluster.Gateway))
	fmt.Fprintf(out, "Tidemark is ready at %s\n", cmd.url(0))
	fmt.Fprintf(out, "  remote write  %s/api/v1/write\n", cmd.url(0))
	fmt.Fprintf(out, "  processes     nodes %d, gateways %d, controllers %d\n", nodes, gateways, len(all)-nodes-gateways)
	fmt.Fprintf(out, "  data, logs    %s (samples are kept for %s)\n", cmd.Data, lengthText(retention))
	if cmd.Retention != nil && cmd.retention().Milliseconds() < retention {
		fmt.Fprintf(out, "--retention does not lower the retention of a cluster that exists. `tidemark retention %s` does.\n", cmd.Retention)
	} else if cmd.retention().Milliseconds() > retention {
		fmt.Fprintf(out, "A --retention that was left in place does not undo `tidemark retention`. `tidemark retention %s` does.\n", cmd.Retention)
	}
	if nodes < 3 {
		fmt.Fprintf(out, "With fewer than three nodes there is %s, and the cluster does not survive the loss of a node.\n",
			[]string{"no second copy of the data", "no third copy of the data"}[nodes-1])
	}
}

func (cmd *upCmd) ready(ctx context.Context, all []local.Slot) error {
	// The check carries no secret and goes to our own child, whose certificate need not name this address.
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	for i := range local.OfRole(all, cluster.Gateway) {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, cmd.url(i)+"/-/ready", nil)
		if err != nil {
			return err
		}
		resp, err := client.Do(req)
		if err != nil {
			return err
		}
		why, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return errors.New(strings.TrimSpace(string(why)))
		}
	}
	m, err := cmd.savedMap(all)
	if err != nil {
		return err
	}
	for _, c := range local.OfRole(all, cluster.Controller) {
		if cmd.areFlagsOf(m.Members[c.ID]) && m.Members[c.ID].TenantFlag == cmd.DefaultTenant && !m.Renaming.Pending() {
			return nil
		}
	}
	return errors.New("the gateway has not yet heard what the controllers' flags have done")
}

// savedMap returns the map as the first gateway knows it.
func (cmd *upCmd) savedMap(all []local.Slot) (*cluster.Map, error) {
	return member.SavedMap(filepath.Join(cmd.Data, string(local.OfRole(all, cluster.Gateway)[0].ID)))
}

// command returns the command line of one member. Secrets go through the environment, and nothing else of ours does.
func (cmd *upCmd) command(s local.Slot, all []local.Slot) *exec.Cmd {
	nodes := local.OfRole(all, cluster.Node)
	gateways := local.OfRole(all, cluster.Gateway)
	var controllers []string
	for _, c := range local.OfRole(all, cluster.Controller) {
		controllers = append(controllers, c.Address)
	}
	args := []string{string(s.Role), "--supervised", "--id", string(s.ID), "--data", filepath.Join(cmd.Data, string(s.ID)),
		"--cluster-listen", s.Address, "--realm", cmd.realm, "--log-level", cmd.LogLevel.String()}
	if cmd.RaiseLevel != 0 {
		args = append(args, "--raise-level", fmt.Sprint(cmd.RaiseLevel))
	}
	if cmd.TLSCert != "" {
		args = append(args, "--tls-cert", cmd.TLSCert, "--tls-key", cmd.TLSKey)
	}
	listen, memory, cores := s.HTTP, cmd.memory/8, runtime.GOMAXPROCS(0)
	switch s.Role {
	case cluster.Controller:
		args = append(append(args, "--peers", strings.Join(controllers, ","), "--nodes", strconv.Itoa(len(nodes))), cmd.clusterFlags.args()...)
		if !cmd.wasReady.Load() {
			args = append(args, "--init-until", time.Now().Add(time.Hour).Format(time.RFC3339))
		}
	case cluster.Node:
		args = append(args, "--controllers", strings.Join(controllers, ","))
		args = append(args, cmd.nodeFlags.args()...)
		memory, cores = cmd.memory/4*3/int64(len(nodes)), min(cores, max(2, 3*cores/len(nodes)))
	case cluster.Gateway:
		args = append(args, "--controllers", strings.Join(controllers, ","), "--no-auth="+strconv.FormatBool(cmd.NoAuth),
			"--no-cache="+strconv.FormatBool(cmd.NoCache))
		args = append(args, cmd.pairFlags.args()...)
		for _, name := range cmd.EnableFeature {
			args = append(args, "--enable-feature="+name)
		}
		listen, memory = cmd.gatewayAddress(slices.Index(gateways, s)), cmd.memory/4/int64(len(gateways))
	}
	child := exec.Command(cmd.program, append(args, "--listen", listen, "--memory", strconv.FormatInt(max(memory, minMemory), 10))...)
	child.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "TIDEMARK_") }),
		"GOMAXPROCS="+strconv.Itoa(cores), "TIDEMARK_SECRET="+cmd.Secret, "TIDEMARK_TOKEN_FILE="+cmd.TokenFile,
		"TIDEMARK_READ_TOKEN="+cmd.ReadToken, "TIDEMARK_WRITE_TOKEN="+cmd.WriteToken, "TIDEMARK_RULES_TOKEN="+cmd.RulesToken, "TIDEMARK_ADMIN_TOKEN="+cmd.AdminToken)
	if s.Role == cluster.Gateway {
		child.Env = append(child.Env, cmd.ruleEnvironment(cmd.url(0))...)
	}
	return child
}
