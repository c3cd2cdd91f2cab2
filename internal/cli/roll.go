package cli

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/roll"
	"harborline.example/tidemark/internal/fault"
)

type rollCmd struct {
	remote
	DryRun  bool     `env:"-" help:"Only list the waves."`
	Wait    duration `env:"-" default:"15m" help:"How long to wait for a wave's nodes to be back, and the cluster to be healthy."`
	Command []string `arg:"" help:"After --, the command that restarts a node. {id} stands for the node's id, and {host} for the host of its address. Equal commands run once."`
}

type rollReport struct {
	Waves [][]cluster.ID `json:"waves"`
}

func (cmd rollCmd) Run(c console) error {
	text := strings.Join(cmd.Command, " ")
	if !strings.Contains(text, "{id}") && !strings.Contains(text, "{host}") {
		return fault.Invalid("the command must have {id} or {host}")
	}
	st, err := cmd.health(c)
	if err != nil {
		return err
	}
	if st.Copies < assign.MaxCopies {
		return fault.Refused("with fewer than three nodes, a restart is an outage")
	}
	var report rollReport
	var restarted []roll.Unit // A node may end again after its own wave.
	units := roll.Units(st, func(m cluster.Member) string { return fmt.Sprintf("%q", cmd.commandFor(m)) })
	for len(units) > 0 {
		var wave []roll.Unit
		if wave, units, err = roll.Next(st, units); err != nil {
			return fmt.Errorf("%w; restart them by {id}, or give the nodes of a machine one --zone", err)
		}
		ids := nodesOf(wave)
		report.Waves = append(report.Waves, ids)
		if cmd.DryRun {
			continue
		}
		fmt.Fprintf(c.err, "restarting %d nodes, with %d more to follow\n", len(ids), len(nodesOf(units)))
		wave = roll.AsOf(st, wave)
		restarted = append(restarted, wave...)
		if err = cmd.restart(c, wave); err == nil {
			st, err = cmd.awaitRecovery(c, restarted)
		}
		if err != nil {
			return fmt.Errorf("wave %d: %w; no further node was restarted", len(report.Waves), err)
		}
	}
	return cmd.print(c, report, func(s *sheet) {
		for i, ids := range report.Waves {
			s.line("Wave %d: %s", i+1, strings.Trim(fmt.Sprint(ids), "[]"))
		}
	})
}

func nodesOf(units []roll.Unit) (ids []cluster.ID) {
	for _, unit := range units {
		for _, node := range unit.Nodes {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func (cmd rollCmd) commandFor(node cluster.Member) []string {
	host, _, _ := net.SplitHostPort(node.Address)
	replacer := strings.NewReplacer("{id}", string(node.ID), "{host}", host)
	args := slices.Clone(cmd.Command)
	for i := range args {
		args[i] = replacer.Replace(args[i])
	}
	return args
}

// restart runs a wave's commands at once.
func (cmd rollCmd) restart(c console, wave []roll.Unit) error {
	var running sync.WaitGroup
	failures := make([]error, len(wave))
	for i, unit := range wave {
		running.Go(func() {
			args := cmd.commandFor(unit.Nodes[0])
			if out, err := exec.CommandContext(c, args[0], args[1:]...).CombinedOutput(); err != nil {
				failures[i] = fmt.Errorf("%s: %w: %s", strings.Join(args, " "), err, strings.TrimSpace(string(out)))
			}
		})
	}
	running.Wait()
	return errors.Join(failures...)
}

func (cmd rollCmd) awaitRecovery(c console, restarted []roll.Unit) (*controlapi.ClusterStatus, error) {
	const pollEvery = 500 * time.Millisecond
	deadline := time.Now().Add(time.Duration(cmd.Wait))
	for {
		st, err := cmd.health(c)
		if pending := roll.Pending(st, restarted); len(pending) > 0 {
			err = fault.Refused("%v did not come back as a new process", pending)
		}
		if err == nil || time.Now().After(deadline) {
			return st, err
		}
		select {
		case <-c.Done():
			return nil, c.Err()
		case <-time.After(pollEvery):
		}
	}
}

// health returns what is known of the cluster, and the error that `tidemark status` would give.
func (cmd rollCmd) health(c console) (*controlapi.ClusterStatus, error) {
	st := new(controlapi.ClusterStatus)
	if _, err := cmd.fetch(c, http.MethodGet, clusterPath, url.Values{"probe": {"true"}}, st); err != nil {
		return st, err
	}
	return st, cmd.judge(c, *st)
}
