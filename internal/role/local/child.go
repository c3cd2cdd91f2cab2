package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
)

const (
	// stopTimeout is how long a child has to stop by itself.
	stopTimeout = 8 * time.Second
	// A child that keeps dying waits twice as long each time, from firstPause up to lastPause.
	firstPause, lastPause = 200 * time.Millisecond, 5 * time.Second
	// maxLog is the size at which a starting child's log moves aside, replacing the one before.
	maxLog = 64 << 20
)

// child is one supervised process.
type child struct {
	Slot
	command func() *exec.Cmd
	logPath string
}

// death is a child's exit that nobody asked for.
type death struct {
	*child
	err     error
	inARow  int // deaths since it last stayed up
	lastLog string
}

// retired reports whether the child exited because the cluster has let it go.
func (d death) retired() bool {
	return strings.HasPrefix(d.lastLog, "tidemark: "+cluster.Decommissioned(d.ID))
}

// supervise runs the child until ctx ends or it has retired, and again whenever it dies.
func (c *child) supervise(ctx context.Context, deaths chan<- death) {
	for inARow := 1; ; inARow++ {
		began := time.Now()
		err := c.runOnce(ctx)
		if time.Since(began) > 2*lastPause {
			inARow = 1
		}
		if ctx.Err() != nil {
			return
		}
		d := death{c, err, inARow, c.lastLogLine()}
		select {
		case deaths <- d:
		case <-ctx.Done():
		}
		if d.retired() {
			return
		}
		if !pulse.Sleep(ctx, min(firstPause<<min(inARow-1, 8), lastPause)) {
			return
		}
	}
}

// runOnce gives the child a pipe as its standard input. The child stops when that closes, which the kernel sees to
// even if this process is killed.
func (c *child) runOnce(ctx context.Context) error {
	if info, err := os.Stat(c.logPath); err == nil && info.Size() > maxLog {
		if err := os.Rename(c.logPath, c.logPath+".old"); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(c.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	cmd := c.command()
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C reaches only the supervisor
	lifeline, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err = errors.Join(err, log.Close()); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	select {
	case err := <-exited:
		return err
	case <-ctx.Done():
	}
	lifeline.Close()
	select {
	case err := <-exited:
		return err
	case <-time.After(stopTimeout):
		return errors.Join(cmd.Process.Kill(), <-exited)
	}
}

func (c *child) lastLogLine() string {
	b, err := os.ReadFile(c.logPath)
	if err != nil {
		return fmt.Sprint(err)
	}
	b = bytes.TrimSpace(b)
	return string(b[bytes.LastIndexByte(b, '\n')+1:])
}
