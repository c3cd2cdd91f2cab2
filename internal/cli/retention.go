package cli

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

type retentionCmd struct {
	remote
	Length *duration `arg:"" optional:"" help:"The new retention, such as 90d or 1y. Leave it out to see the present one."`
	Yes    bool      `env:"-" help:"Go ahead with a lower retention. Without it, the command only says what would go."`
	Now    bool      `env:"-" help:"Delete within five minutes, for good, and not after a day. For a full disk."`
	Before boundary  `env:"-" placeholder:"TIME" help:"With --now after downtime: confirm that every sample before this time goes. The command names it when it is needed."`
	Undo   bool      `env:"-" help:"Take back a lowering that is not due yet."`
}

func (cmd retentionCmd) Run(c console) error {
	switch {
	case cmd.Tenant != "":
		return fault.Invalid("this retention is every tenant's, so leave --tenant out; for one tenant, use `tidemark tenants set NAME --retention D`")
	case cmd.Undo && cmd.Length != nil:
		return fault.Invalid("--undo takes no length")
	case cmd.Length == nil && (cmd.Yes || cmd.Now):
		return fault.Invalid("--yes and --now need the new retention")
	case cmd.Before.given && !cmd.Now:
		return fault.Invalid("--before needs --now")
	case cmd.Length != nil && *cmd.Length == 0:
		return fault.Invalid("the retention must be above 0")
	}
	var st controlapi.ClusterStatus
	if _, err := cmd.fetch(c, http.MethodGet, clusterPath, nil, &st); err != nil {
		return err
	}
	if st.Retention == 0 {
		return fault.Refused("the cluster has not formed yet")
	}
	if cmd.Undo {
		if st.Lowering.To == 0 {
			return fault.Invalid("no lowering is waiting; the retention is %s", lengthText(st.Retention))
		}
		cmd.Length = new(duration(time.Duration(st.Retention) * time.Millisecond))
	}
	if cmd.Length != nil {
		if err := cmd.change(c, &st); err != nil {
			return err
		}
	}
	outcome := map[string]any{"retention_ms": st.Retention, "floor": st.Floor, "lowering": nil}
	if st.Lowering.To > 0 {
		outcome["lowering"] = st.Lowering
	}
	return cmd.print(c, outcome, func(s *sheet) { printRetention(s, st) })
}

func (cmd retentionCmd) change(c console, st *controlapi.ClusterStatus) error {
	if to := time.Duration(*cmd.Length).Milliseconds(); (to < st.Retention || cmd.Before.given) && !cmd.Yes {
		today := max(st.Clock, time.Now().UnixMilli())
		if cmd.Before.given {
			today = max(st.Clock, cmd.Before.at.UnixMilli()+to)
		}
		loss := lossText(*st, cluster.Lowering{To: to, Due: today + cluster.UndoLowering.Milliseconds()})
		when := "after a day, in which it can be undone"
		if cmd.Now {
			loss = samplesText(st.Floor, today-to)
			when = "within five minutes"
		}
		return fault.Invalid("going from %s to %s would delete %s, %s; nothing has changed, so add --yes to go ahead",
			lengthText(st.Retention), lengthText(to), loss, when)
	}
	form := url.Values{"retention": {cmd.Length.String()}, "lower": {strconv.FormatBool(cmd.Yes)}, "now": {strconv.FormatBool(cmd.Now)}}
	if cmd.Before.given {
		form.Set("before", cmd.Before.at.Format(time.RFC3339Nano))
	}
	*st = controlapi.ClusterStatus{}
	_, err := cmd.fetch(c, http.MethodPost, "/api/v1/admin/retention", form, st)
	return err
}

func printRetention(s *sheet, st controlapi.ClusterStatus) {
	s.line("Samples are kept for %s, now back to %s.", lengthText(st.Retention), timeText(st.Floor))
	if l := st.Lowering; l.To > 0 {
		s.line("At %s that falls to %s, which deletes %s. Until then, `tidemark retention --undo` keeps them.", timeText(l.Due), lengthText(l.To), lossText(st, l))
	}
	for _, mb := range st.Members {
		if mb.RetentionFlag > 0 && mb.RetentionFlag != st.Retention {
			s.line("The --retention of %s, %s, has no effect. See `tidemark retention --help`.", mb.ID, lengthText(mb.RetentionFlag))
		}
	}
}

// lossText names the samples that a lowering deletes and the present retention would keep.
func lossText(st controlapi.ClusterStatus, l cluster.Lowering) string {
	return samplesText(max(st.Floor, l.Due-st.Retention), l.Due-l.To)
}

func samplesText(from, to int64) string {
	if from >= to {
		return "no sample yet"
	}
	return fmt.Sprintf("all samples from %s to %s", timeText(from), timeText(to))
}

// lengthText spells the unit out, since 6m is easily read as six months.
func lengthText(ms int64) string {
	length := time.Duration(ms) * time.Millisecond
	for _, unit := range []struct {
		name string
		size time.Duration
	}{{"year", 365 * 24 * time.Hour}, {"day", 24 * time.Hour}, {"hour", time.Hour}, {"minute", time.Minute}, {"second", time.Second}} {
		if length == unit.size {
			return "1 " + unit.name
		} else if length%unit.size == 0 {
			return fmt.Sprintf("%d %ss", length/unit.size, unit.name)
		}
	}
	return duration(length).String()
}
