// Package local runs a whole cluster on one machine, one child process per member. It restarts a child that dies, forgets
// one that was decommissioned, and leaves none behind however it ends itself. It knows which processes there are, but not
// their flags.
package local

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"harborline.example/tidemark/internal/cluster"
)

// giveUpAfter is how often in a row a child may die before the cluster has first been ready.
const giveUpAfter = 5

// Config describes a local cluster.
type Config struct {
	Dir    string
	Counts Counts
	// GatewayPort is where the first gateway serves clients. The others follow it, and no member is given one of these.
	GatewayPort int
	// Command returns the command of one of the slots. The process must stop when its standard input closes.
	Command func(s Slot, all []Slot) *exec.Cmd
	// Ready returns nil once the cluster serves. OnReady is then called once, and its error stops the cluster.
	Ready   func(ctx context.Context, all []Slot) error
	OnReady func(ctx context.Context, all []Slot) error
	Out     io.Writer
}

// Run runs the cluster until ctx ends, and returns once every child has gone.
func Run(ctx context.Context, cfg Config) error {
	if err := checkFolder(cfg.Dir); err != nil {
		return err
	}
	logs := filepath.Join(cfg.Dir, "logs")
	if err := os.MkdirAll(logs, 0o700); err != nil {
		return err
	}
	lock, _, err := fileutil.Flock(filepath.Join(cfg.Dir, "lock"))
	if err != nil {
		return fmt.Errorf("%s is in use by another cluster: %w", cfg.Dir, err)
	}
	defer lock.Release() //nolint:errcheck // exiting releases it too
	var ports Ports
	defer ports.Release()
	slots, err := arrange(cfg, &ports)
	if err != nil {
		return err
	}

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	deaths := make(chan death)
	for _, s := range slots {
		c := &child{Slot: s, command: func() *exec.Cmd { return cfg.Command(s, slots) }, logPath: filepath.Join(logs, string(s.ID)+".log")}
		running.Go(func() { c.supervise(ctx, deaths) })
	}
	ready, failed := make(chan struct{}), make(chan error, 1)
	running.Go(func() {
		if awaitReady(ctx, cfg, slots) {
			close(ready)
			failed <- cfg.OnReady(ctx, slots)
		}
	})
	return watch(ctx, cfg, slices.Clone(slots), deaths, ready, failed)
}

func watch(ctx context.Context, cfg Config, slots []Slot, deaths <-chan death, ready <-chan struct{}, failed <-chan error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ready:
			ready = nil
		case err := <-failed:
			if err != nil && ctx.Err() == nil {
				return err
			}
		case d := <-deaths:
			if d.retired() {
				slots = slices.DeleteFunc(slots, func(s Slot) bool { return s.ID == d.ID })
				if err := record(cfg.Dir, slots); err != nil {
					return err
				}
				fmt.Fprintf(cfg.Out, "%s has left the cluster; delete %s\n", d.ID, filepath.Join(cfg.Dir, string(d.ID)))
				if ready != nil && d.Role == cluster.Gateway { // Ready would wait for it
					return fmt.Errorf("%s; start again without it", cluster.Decommissioned(d.ID))
				}
				continue
			}
			if ready != nil && d.inARow >= giveUpAfter {
				return fmt.Errorf("%s cannot start (see %s): %s", d.ID, d.logPath, d.lastLog)
			}
			fmt.Fprintf(cfg.Out, "%s stopped (%v); restarting it. Its log is %s\n", d.ID, d.err, d.logPath)
		}
	}
}

func awaitReady(ctx context.Context, cfg Config, slots []Slot) bool {
	progress := time.NewTicker(10 * time.Second)
	defer progress.Stop()
	for {
		err := cfg.Ready(ctx, slots)
		if err == nil {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-progress.C:
			fmt.Fprintf(cfg.Out, "still starting: %v\n", err)
		case <-time.After(100 * time.Millisecond):
		}
	}
}
