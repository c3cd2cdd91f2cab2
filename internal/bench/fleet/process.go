package fleet

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// Process is one command that can be run again and again. One goroutine at a time may control it.
type Process struct {
	ID            string
	HTTP, Address string // of its HTTP port and its member port
	Dir, LogPath  string
	Args, Env     []string // may be changed between runs

	cmd    *exec.Cmd
	exited chan struct{}
}

// Environ returns this process's environment without its settings for Tidemark.
func Environ() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "TIDEMARK_") })
}

// Start runs the command, with a pipe as its standard input that stays open for as long as both processes live.
func (p *Process) Start() error {
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd, exited := exec.Command(p.Args[0], p.Args[1:]...), make(chan struct{})
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(Environ(), p.Env...)
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	p.cmd = cmd
	p.exited = exited
	go func() {
		_ = cmd.Wait() // ExitCode tells
		close(exited)
	}()
	return nil
}

// Signal sends a signal if the process runs: SIGSTOP pauses it and SIGCONT resumes it.
func (p *Process) Signal(s syscall.Signal) {
	if p.cmd != nil {
		_ = p.cmd.Process.Signal(s) // fails only if it has ended
	}
}

// PID is that of the latest run.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Kill is kill -9, and waits for the end.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	if p.cmd != nil {
		<-p.exited
	}
}

// Exited reports whether the latest run is over.
func (p *Process) Exited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// ExitCode waits for the end of the latest run. It is -1 after a fatal signal.
func (p *Process) ExitCode() int {
	<-p.exited
	return p.cmd.ProcessState.ExitCode()
}

// Log returns all that its runs have printed.
func (p *Process) Log() string {
	text, _ := os.ReadFile(p.LogPath) // there is none before the first run
	return string(text)
}
