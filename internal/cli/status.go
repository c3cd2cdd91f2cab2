package cli

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"

	"github.com/dustin/go-humanize"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

const clusterPath = "/api/v1/cluster"

type statusCmd struct{ remote }

func (cmd statusCmd) Run(c console) error {
	var st controlapi.ClusterStatus
	if err := cmd.show(c, http.MethodGet, clusterPath, url.Values{"probe": {"true"}}, &st, func(s *sheet) { printStatus(s, st) }); err != nil {
		return err
	}
	return cmd.judge(c, st)
}

// judge says why a cluster is not healthy.
func (r remote) judge(c console, st controlapi.ClusterStatus) error {
	switch h := healthOf(st); {
	case len(st.Shards) == 0:
		return fault.Refused("the cluster has not formed yet")
	case st.Outage != nil:
		return fault.Refused("degraded: %s", describeOutage(st))
	case st.Leader == "":
		return fault.Refused("degraded: no controller leads")
	case len(st.Waits) > 0:
		return fault.Refused("degraded: %s", st.Waits[0])
	case h.short > 0:
		return fault.Refused("degraded: %d shards have fewer than %d live copies in sync", h.short, st.Copies)
	case len(h.troubles) > 0:
		return fault.Refused("degraded: %s", h.troubles[0])
	}
	ready, err := r.do(c, http.MethodGet, "/-/ready", nil)
	if err != nil {
		return fault.Refused("degraded: %w", err)
	}
	return ready.Body.Close()
}

type health struct {
	short, moving, warming int
	series                 int64
	troubles, notices      []string
}

func healthOf(st controlapi.ClusterStatus) (h health) {
	h.short = st.Short()
	for _, m := range st.Members {
		for _, text := range m.Troubles {
			h.troubles = append(h.troubles, fmt.Sprintf("%s: %s", m.ID, text))
		}
		for _, text := range m.Notices {
			h.notices = append(h.notices, fmt.Sprintf("%s: %s", m.ID, text))
		}
	}
	for _, s := range st.Shards {
		h.series += s.Series
		if len(s.Target) > 0 {
			h.moving++
		}
		if len(s.Warming) > 0 {
			h.warming++
		}
	}
	return h
}

func printStatus(s *sheet, st controlapi.ClusterStatus) {
	h, count := healthOf(st), humanize.Comma
	if st.Counting {
		count = func(int64) string { return "?" }
	}
	switch {
	case st.Cluster == "":
		s.line("This gateway knows of no cluster yet.")
	case st.Leader == "":
		s.line("Cluster %s: plan version %d, led by no controller", st.Cluster, st.PlanVersion)
	default:
		s.line("Cluster %s: plan version %d, %s live series, led by %s", st.Cluster, st.PlanVersion, count(h.series), st.Leader)
	}
	if len(st.Shards) > 0 {
		s.line("%d shards in %d copies: %d short of a copy, %d moving, %d warming summaries", len(st.Shards), st.Copies, h.short, h.moving, h.warming)
	}
	printOutage(s, st)
	if st.Copies > 0 && st.Copies < 3 {
		s.line("With fewer than three nodes, the cluster does not survive the loss of one.")
	}
	printHeadroom(s, st.Headroom)
	printWidening(s, st.Widening)
	if st.Retention > 0 {
		printRetention(s, st)
	}
	for _, sentence := range st.IgnoredFlags {
		s.line("%s", sentence)
	}
	for _, text := range h.troubles {
		s.line("Trouble at %s", text)
	}
	for _, text := range h.notices {
		s.line("Notice from %s", text)
	}
	for _, m := range st.Missed {
		s.line("The %s %s was taken out for being down. Start it again, or decommission it.", m.Role, m.ID)
	}
	if st.Note != "" {
		s.line("Note: %s", st.Note)
	}
	s.section("MEMBER", "ROLE", "STATE", "ADDRESS", "ZONE", "PID", "PLAN", "SHARDS", "WARMING", "SERIES", "OF LIMIT", "DISK")
	for _, m := range st.Members {
		disk, limit := fullnessOf(st.Headroom, m.ID)
		s.row(m.ID, m.Role, m.State, m.Address, cmp.Or(m.Zone, "-"), m.PID, versionOf(m), m.Shards, m.Warming, count(m.Series), limit, disk)
	}
}

// versionOf marks a version that the member has not confirmed just now.
func versionOf(m controlapi.MemberStatus) string {
	switch {
	case m.VersionUnknown:
		return "?"
	case m.Remembered:
		return fmt.Sprint(m.PlanVersion, "?")
	}
	return fmt.Sprint(m.PlanVersion)
}
