package cli

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

const (
	widenPath = "/api/v1/admin/widen"
	widenPoll = 250 * time.Millisecond
	// turnTimeout is how long the command tries to begin. The controller refuses for a few seconds after another move.
	turnTimeout = 15 * time.Second
	// cancelledAfter is how long a move must be missing from a leader's status. A new leader has heard of it by then.
	cancelledAfter = 5 * time.Second
	// namedMetrics is how many metrics status names in one list.
	namedMetrics = 10
)

type widenCmd struct {
	remote
	Metric string `arg:"" help:"The metric's name. Each of a classic histogram's _bucket, _sum and _count is a metric."`
	Shards count  `env:"-" placeholder:"N" help:"How many shards it gets. By default at least twice as many as now, and enough for its size. Queries ask more nodes with more."`
	NoWait bool   `help:"Return once the move has begun. It goes on without this command in any case."`
	Cancel bool   `env:"-" help:"Call off the metric's move, unless it is already switching."`
	Yes    bool   `env:"-" help:"With --cancel, give up for good the history that the metric's shards still wait for after accept-loss."`
}

func (cmd widenCmd) Run(c console) error {
	if cmd.Cancel && cmd.Shards != 0 {
		return fault.Invalid("--cancel takes no --shards")
	}
	move, err := cmd.begin(c)
	switch {
	case err != nil:
		return err
	case cmd.Cancel:
		return cmd.print(c, move, func(s *sheet) {
			s.line("The move of %s is cancelled. It stays on %d shards.", move.Metric, move.FromShards)
		})
	case cmd.NoWait:
		return cmd.print(c, move, func(s *sheet) { s.line("%s", describeMove(move)) })
	}
	fmt.Fprintln(c.err, printable(describeMove(move)))
	widened, err := cmd.await(c, move)
	if err != nil {
		return err
	}
	return cmd.print(c, widened, func(s *sheet) { s.line("%s is now on %s.", widened.Metric, describeGrid(widened)) })
}

func (cmd widenCmd) begin(c console) (move controlapi.MetricMove, err error) {
	form := url.Values{"metric": {cmd.Metric}, "shards": {strconv.Itoa(int(cmd.Shards))}, "cancel": {strconv.FormatBool(cmd.Cancel)}}
	form.Set("confirm", strconv.FormatBool(cmd.Yes))
	var st controlapi.ClusterStatus
	if _, err := cmd.fetch(c, http.MethodGet, clusterPath, nil, &st); err != nil {
		return move, err
	}
	before := generationOf(st, cmd.Metric)
	for deadline := time.Now().Add(turnTimeout); ; {
		// A try that seemed to fail may have begun the move, and another would widen the metric twice.
		if reported, ok := reportedMove(st, cmd.Metric); ok && !cmd.Cancel && reported.Generation > before {
			return reported, nil
		}
		if now := generationOf(st, cmd.Metric); now > before && !cmd.Cancel {
			return controlapi.MetricMove{Metric: cmd.Metric, Generation: now}, nil
		}
		_, err = cmd.fetch(c, http.MethodPost, widenPath, form, &move)
		if fault.KindOf(err) != fault.KindRefused || time.Now().After(deadline) || !pulse.Sleep(c, time.Second) {
			return move, err
		}
		st = controlapi.ClusterStatus{}
		if _, failure := cmd.fetch(c, http.MethodGet, clusterPath, nil, &st); failure != nil {
			return move, err
		}
	}
}

// await follows a move until the metric has switched and the move is over, or the move is cancelled.
func (cmd widenCmd) await(c console, move controlapi.MetricMove) (controlapi.WidenedMetric, error) {
	for seen := time.Now(); pulse.Sleep(c, widenPoll); {
		var st controlapi.ClusterStatus
		if _, err := cmd.fetch(c, http.MethodGet, clusterPath, nil, &st); err != nil {
			return controlapi.WidenedMetric{}, fmt.Errorf("the move goes on, and `tidemark status` shows it: %w", err)
		}
		i := indexOfMove(st, move.Metric)
		underWay := i >= 0 && st.Moves[i].Generation == move.Generation
		if underWay && st.Moves[i].Phase != "" && describeMove(st.Moves[i]) != describeMove(move) {
			move = st.Moves[i]
			fmt.Fprintln(c.err, printable(describeMove(move)))
		}
		switch {
		case !underWay && generationOf(st, move.Metric) >= move.Generation:
			return st.Widened[indexOfWidened(st, move.Metric)], nil
		case underWay, st.Leader == "":
			seen = time.Now()
		case time.Since(seen) > cancelledAfter:
			return controlapi.WidenedMetric{}, fault.Refused("the move was cancelled, and %s stays where it was with all its samples. "+
				"A deletion cancels a move, and so does a missing or damaged object in the bucket, or a new shard whose node is short of disk or near its series limit. "+
				"The nodes log the cause; give the command again", move.Metric)
		}
	}
	return controlapi.WidenedMetric{}, errors.New("the move goes on; `tidemark status` shows it, and --cancel calls it off")
}

func indexOfMove(st controlapi.ClusterStatus, metric string) int {
	return slices.IndexFunc(st.Moves, func(m controlapi.MetricMove) bool { return m.Metric == metric })
}

// reportedMove leaves out a move that the controller has only tried to begin.
func reportedMove(st controlapi.ClusterStatus, metric string) (controlapi.MetricMove, bool) {
	i := indexOfMove(st, metric)
	if i < 0 || st.Moves[i].Plan == (cluster.Position{}) {
		return controlapi.MetricMove{}, false
	}
	return st.Moves[i], true
}

func indexOfWidened(st controlapi.ClusterStatus, metric string) int {
	return slices.IndexFunc(st.Widened, func(w controlapi.WidenedMetric) bool { return w.Metric == metric })
}

func generationOf(st controlapi.ClusterStatus, metric string) uint64 {
	if i := indexOfWidened(st, metric); i >= 0 {
		return st.Widened[i].Generation
	}
	return 0
}

func describeMove(move controlapi.MetricMove) string {
	text := fmt.Sprintf("Widening %s from %d shards to %d.", move.Metric, move.FromShards, move.ToShards)
	if move.Phase != "" {
		text += fmt.Sprintf(" It is %s.", move.Phase)
	}
	if move.Postponed > 0 {
		text += fmt.Sprintf(" This is try %d of its switch.", move.Postponed+1)
	}
	if move.Waiting != "" {
		text += fmt.Sprintf(" It is held up: %s.", move.Waiting)
	}
	return text
}

func describeGrid(w controlapi.WidenedMetric) string {
	text := fmt.Sprintf("%d shards: %d by job times %d by instance", len(w.Shards), w.Bands, w.Rows)
	if w.Splits > 0 {
		text += fmt.Sprintf(", and %d for its %d largest sources", len(w.Shards)-w.Bands*w.Rows, w.Splits)
	}
	return text
}

// printWidening is for status. Its JSON has all the metrics.
func printWidening(s *sheet, w controlapi.Widening) {
	for _, move := range w.Moves {
		s.line("%s", describeMove(move))
	}
	for _, o := range w.Outgrown[:min(len(w.Outgrown), namedMetrics)] {
		switch {
		case slices.ContainsFunc(w.Moves, func(m controlapi.MetricMove) bool { return m.Metric == o.Metric }):
		case o.Failure != "":
			s.line("%s has outgrown its shards: %s. It could not be widened: %s.", o.Metric, o.Why, o.Failure)
		case w.Automatic:
			s.line("%s has outgrown its shards, and will be widened: %s.", o.Metric, o.Why)
		default:
			s.line("%s has outgrown its shards: %s. `tidemark widen %s` gives it more.", o.Metric, o.Why, o.Metric)
		}
	}
	widest := slices.Clone(w.Widened)
	slices.SortStableFunc(widest, func(a, b controlapi.WidenedMetric) int { return len(b.Shards) - len(a.Shards) })
	for _, metric := range widest[:min(len(widest), namedMetrics)] {
		s.line("%s is widened to %s.", metric.Metric, describeGrid(metric))
	}
	if more := len(widest) - namedMetrics; more > 0 {
		s.line("%d more metrics are widened; --json lists them.", more)
	}
}
