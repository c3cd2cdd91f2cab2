// Package launch starts a system under test on loopback, as child processes, and stops it again.
//
// It knows the settings that make Tidemark, a VictoriaMetrics cluster and Prometheus comparable. The caller supplies
// the programs.
package launch

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/usage"
)

const (
	startTimeout = 2 * time.Minute
	stopTimeout  = time.Minute
)

// Options apply to any system.
type Options struct {
	// Dir gets the data, in a folder of that name, and a log for each process.
	Dir string
	// CPUs, if set, is the list of CPUs to which taskset pins every process, such as 0-15.
	CPUs string
	// Nodes is the number of storage processes of a cluster.
	Nodes int
}

// System is a running system.
type System struct {
	Name      string
	Target    client.Config
	Processes usage.Roles
	DataDir   string
	// OTLPURL takes metrics in OTLP over HTTP.
	OTLPURL string
	// Settle, if set, waits until the system has digested a bulk load.
	Settle func(context.Context) error
	// LoadRules is as in run.Config.
	LoadRules func(ctx context.Context, file []byte) ([]string, error)

	options  Options
	children []*child
}

type child struct {
	cmd    *exec.Cmd
	log    string
	exited chan struct{}
}

// start calls steps to bring a system up, and stops what they started if they fail.
func start(name string, o Options, steps func(*System) error) (*System, error) {
	s := &System{Name: name, Processes: usage.Roles{}, DataDir: filepath.Join(o.Dir, "data"), options: o}
	err := os.MkdirAll(s.DataDir, 0o750)
	if err == nil {
		err = steps(s)
	}
	if err != nil {
		s.Stop()
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	s.OTLPURL = cmp.Or(s.OTLPURL, s.Target.QueryURLs[0]+"/api/v1/otlp/v1/metrics")
	return s, nil
}

// addresses returns n free loopback addresses, all different.
func addresses(n int) ([]string, error) {
	var free []string
	for range n {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer l.Close()
		free = append(free, l.Addr().String())
	}
	return free, nil
}

// spawn starts a process, and waits until a path at its address answers 200.
func (s *System) spawn(ctx context.Context, role, address, readyPath string, args ...string) error {
	if s.options.CPUs != "" {
		args = append([]string{"taskset", "--cpu-list", s.options.CPUs}, args...)
	}
	c := &child{
		cmd: exec.Command(args[0], args[1:]...), exited: make(chan struct{}),
		log: filepath.Join(s.options.Dir, fmt.Sprintf("%s-%d.log", role, len(s.children))),
	}
	log, err := os.Create(c.log)
	if err != nil {
		return err
	}
	defer log.Close()
	c.cmd.Stdout = log
	c.cmd.Stderr = log
	if err := c.cmd.Start(); err != nil {
		return err
	}
	go func() {
		_ = c.cmd.Wait() // an early exit shows in waitReady, or as failed requests
		close(c.exited)
	}()
	s.children = append(s.children, c)
	s.Processes[c.cmd.Process.Pid] = role
	return c.waitReady(ctx, address, readyPath)
}

func (c *child) waitReady(ctx context.Context, address, path string) error {
	probe, err := client.New(client.Config{QueryURLs: []string{"http://" + address}})
	if err != nil {
		return err
	}
	defer probe.Close()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		if _, err = probe.Get(ctx, path); err == nil {
			return nil
		}
		select {
		case <-c.exited:
			return fmt.Errorf("it ended with %v: see %s", c.cmd.ProcessState, c.log)
		case <-ctx.Done():
			return fmt.Errorf("it is not ready (%w): see %s", err, c.log)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// Stop ends the processes, last started first, and waits for them.
func (s *System) Stop() {
	for _, c := range slices.Backward(s.children) {
		_ = c.cmd.Process.Signal(syscall.SIGTERM) // fails only if it has ended
		select {
		case <-c.exited:
		case <-time.After(stopTimeout):
			_ = c.cmd.Process.Kill()
			<-c.exited
		}
	}
}
