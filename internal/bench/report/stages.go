package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/read/gateway/timing"
)

const (
	// bandBuckets buckets of a Latency make a band, whose waits are within 10% of each other.
	bandBuckets = 10

	groupsPrinted = 12

	// The stages that only the client sees, and the counts.
	stageDelay, stageHTTP, stageBody, stageUnzip = "send_delay", "http", "body_wait", "unzip"
	countFrames, countKB, countBodyKB            = "frames", "kB", "body_kB"
)

// Stages sums where panels' time went, by group and then by the band of their wait. So the tail can be cut off after merging.
type Stages map[string]map[int]*Sums

// Sums adds up some queries.
type Sums struct {
	Count int `json:"count"`
	// Of has the milliseconds of each stage, the frames and kB of the nodes' replies, and the kB of the body.
	Of map[string]float64 `json:"of"`
}

func (s *Sums) merge(o *Sums) {
	if s.Of == nil {
		s.Of = map[string]float64{}
	}
	s.Count += o.Count
	for name, v := range o.Of {
		s.Of[name] += v
	}
}

func (s Stages) add(group string, band int, o *Sums) {
	if s[group] == nil {
		s[group] = map[int]*Sums{}
	}
	if s[group][band] == nil {
		s[group][band] = new(Sums)
	}
	s[group][band].merge(o)
}

func (s Stages) merge(o Stages) {
	for group, bands := range o {
		for band, sums := range bands {
			s.add(group, band, cmp.Or(sums, new(Sums)))
		}
	}
}

// from sums a group's bands from the given one up.
func (s Stages) from(group string, least int) (all Sums) {
	for band, sums := range s[group] {
		if band >= least {
			all.merge(sums)
		}
	}
	return all
}

func bandOf(wait time.Duration) int { return bucketOf(wait) / bandBuckets }

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// StagesOf divides the wait for an answer that was sent delay late. It is nil if the system gave no breakdown.
func StagesOf(a client.Answer, wait, delay time.Duration) map[string]float64 {
	total := a.Timing.Total()
	if total == 0 {
		return nil
	}
	of := map[string]float64{
		stageDelay: millis(delay), stageHTTP: millis(wait - delay - a.BodyTime - total),
		stageBody: millis(a.BodyWait), stageUnzip: millis(a.BodyTime - a.BodyWait), countBodyKB: float64(a.BodyBytes) / 1000,
		countFrames: float64(a.Timing.Frames), countKB: float64(a.Timing.Bytes) / 1000,
	}
	for s, d := range a.Timing.Spent {
		of[timing.Stage(s).String()] = millis(d)
	}
	return of
}

// AddStages counts a panel, whose stages come from StagesOf, among all panels and in each of groups.
func (r *Report) AddStages(wait time.Duration, stages map[string]float64, node string, groups ...string) {
	if stages == nil {
		return
	}
	one := &Sums{Count: 1, Of: stages}
	for _, group := range append(groups, Panel) {
		r.Stages.add(group, bandOf(wait), one)
	}
	of := (map[string]float64{})
	if node != "" {
		for _, s := range []timing.Stage{timing.Network, timing.NodeWait, timing.NodeWork} {
			of[s.String()] = stages[s.String()]
		}
		r.Nodes.add(node, bandOf(wait), &Sums{Count: 1, Of: of})
	}
}

func stageColumns() []string {
	columns := []string{stageDelay, stageHTTP}
	for s := range timing.Stages {
		columns = append(columns, s.String())
	}
	return append(columns, stageBody, stageUnzip, countFrames, countKB, countBodyKB)
}

// printStages prints the mean of each stage for all panels, and for those from the band of the p99 up.
func (r *Report) printStages(out io.Writer) {
	if len(r.Stages) == 0 {
		return
	}
	p99, _ := r.Class(Panel).Millis(0.99)
	tail := bandOf(time.Duration(p99 * float64(time.Millisecond)))
	r.Stages.print(out, "all panels, mean ms", 0, 1, stageColumns())
	title := fmt.Sprintf("panels over %.0f ms", math.Pow(bucketRatio, float64(tail*bandBuckets-1))/1000)
	r.Stages.print(out, title+", mean ms", tail, 3*groupsPrinted, stageColumns())
	r.Nodes.print(out, title+", by slowest node", tail, groupsPrinted, []string{timing.Network.String(), timing.NodeWait.String(), timing.NodeWork.String()})
}

// print lists the groups with the most queries from a band up.
func (s Stages) print(out io.Writer, title string, band, most int, columns []string) {
	sums := map[string]Sums{}
	for group := range s {
		if all := s.from(group, band); all.Count > 0 {
			sums[group] = all
		}
	}
	groups := slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return cmp.Or(sums[b].Count-sums[a].Count, cmp.Compare(a, b)) })
	table(out, func(w io.Writer) {
		fmt.Fprint(w, title, "\tcount")
		for _, name := range columns {
			fmt.Fprint(w, "\t", name)
		}
		for _, group := range groups[:min(most, len(groups))] {
			fmt.Fprint(w, "\n", group, "\t", sums[group].Count)
			for _, name := range columns {
				fmt.Fprintf(w, "\t%.1f", sums[group].Of[name]/float64(sums[group].Count))
			}
		}
		fmt.Fprintln(w)
	})
}
