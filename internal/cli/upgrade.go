package cli

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
)

// upgradeFlags are those of every role, and of `up`.
type upgradeFlags struct {
	RaiseLevel level.Level `placeholder:"2" help:"Raise a data folder of 0.4.0 or earlier, or of a 0.5.0 that was never finalized, to feature level 2. Stop every member first. It cannot be undone."`
}

type upgradeCmd struct {
	remote
	Show     upgradeShowCmd     `cmd:"" default:"withargs" help:"Show each member's release and the cluster's feature level (the default)."`
	Finalize upgradeFinalizeCmd `cmd:"" help:"Turn the new formats on, once every member runs the new release. No member can go back afterwards."`
}

type upgradeShowCmd struct{}

func (upgradeShowCmd) Run(c console, parent *upgradeCmd) error {
	return parent.report(c, http.MethodGet, "/api/v1/cluster")
}

type upgradeFinalizeCmd struct{}

func (upgradeFinalizeCmd) Run(c console, parent *upgradeCmd) error {
	return parent.report(c, http.MethodPost, "/api/v1/admin/upgrade/finalize")
}

// The states of an upgrade.
const (
	upgradeRolling    = "rolling"
	upgradeReady      = "ready"
	upgradeFinalizing = "finalizing"
	upgradeDone       = "done"
)

type upgradeReport struct {
	State       string          `json:"state"`
	Level       level.Level     `json:"level"`
	NewestLevel level.Level     `json:"newest_level"` // of any member
	Members     []upgradeMember `json:"members"`
}

type upgradeMember struct {
	ID    cluster.ID    `json:"id"`
	Role  cluster.Role  `json:"role"`
	State cluster.State `json:"state"`
	cluster.Build
}

// report prints the cluster that a request returns.
func (cmd upgradeCmd) report(c console, method, path string) error {
	var st controlapi.ClusterStatus
	if _, err := cmd.fetch(c, method, path, nil, &st); err != nil {
		return err
	}
	if st.Cluster == "" {
		return fault.Refused("this gateway has not joined a cluster yet; see `tidemark status`")
	}
	if st.Reached == 0 {
		return fmt.Errorf("this cluster runs 0.3.0 or earlier. %s", level.HowToReachOldest())
	}
	rep := upgradeOf(st)
	return cmd.print(c, rep, rep.print)
}

func upgradeOf(st controlapi.ClusterStatus) upgradeReport {
	rep := upgradeReport{Level: st.Reached, NewestLevel: st.Target}
	programs := map[cluster.Build]bool{}
	for _, mb := range st.Members {
		if mb.WrittenOff {
			continue
		}
		rep.Members = append(rep.Members, upgradeMember{mb.ID, mb.Role, mb.State, mb.Build})
		rep.NewestLevel = max(rep.NewestLevel, mb.NewestLevel)
		programs[cluster.Build{Release: mb.Release, NewestLevel: mb.NewestLevel}] = true
	}
	switch {
	case st.Target > st.Reached:
		rep.State = upgradeFinalizing
	case len(programs) > 1:
		rep.State = upgradeRolling
	case rep.NewestLevel > rep.Level:
		rep.State = upgradeReady
	default:
		rep.State = upgradeDone
	}
	return rep
}

func (rep upgradeReport) print(s *sheet) {
	s.row("MEMBER", "ROLE", "STATE", "RELEASE", "NEWEST LEVEL", "FOLDER LEVEL")
	for _, mb := range rep.Members {
		s.row(mb.ID, mb.Role, mb.State, cmp.Or(mb.Release, "0.3.0 or earlier"), mb.NewestLevel, mb.FolderLevel)
	}
	s.line("")
	s.line("The cluster is at feature level %d.", rep.Level)
	switch rep.State {
	case upgradeFinalizing:
		s.line("It goes to level %d once every folder has that level. Start, upgrade or decommission the members that lack it.", rep.NewestLevel)
	case upgradeRolling:
		if slices.ContainsFunc(rep.Members, func(mb upgradeMember) bool { return mb.NewestLevel < rep.Level }) {
			s.line("Members that lack that level cannot join, and the others cannot go back. Start them with the new release and --raise-level=%d.", level.Oldest)
		} else {
			s.line("Its members run different releases. Upgrade the rest, or take the upgraded ones back.")
		}
	case upgradeReady:
		s.line("Any member can still go back. `tidemark upgrade finalize` ends that, and turns level %d on.", rep.NewestLevel)
	default:
		s.line("That is the newest level of its release, so nothing is left to finalize.")
	}
}
