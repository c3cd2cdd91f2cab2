package placement

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// maxCells is the most shards that a cluster can have.
const maxCells = 1 << 16

// A Shape divides the series of one widened metric into numbered cells, each of which gets a shard. It does not depend on the Layout.
//
// The job picks a band and the instance a row, so a source's series share a cell. A filter on job alone asks Rows cells,
// and a filter on instance alone asks Bands cells. Either also asks the cells of the Splits that it selects.
type Shape struct {
	Bands, Rows int
	Splits      []Split
}

// A Split gives one huge source, such as kube-state-metrics, cells of its own. The pod label picks among them.
type Split struct {
	Job, Instance uint64 // hashes, as in a Pod
	Cells         int
	// ByLabels lets all labels pick instead, for a source whose series are mostly of one pod. A filter on pod then asks all its cells.
	ByLabels bool
}

// PodOf returns the hashes that place a series, given a way to get its labels' values.
func PodOf(value func(name string) string) Pod {
	p := Pod{Job: hashOf(value(model.JobLabel)), Instance: hashOf(value(model.InstanceLabel))}
	if pod := value(PodLabel); pod != "" {
		p.Name = NameOf(pod)
	}
	return p
}

// SplitOf returns the Split of a source. The job may be empty.
func SplitOf(job, instance string, cells int) Split {
	return Split{Job: hashOf(job), Instance: hashOf(instance), Cells: cells}
}

// Cells returns the number of cells. The bands' cells come first, and then those of each Split.
func (s Shape) Cells() int {
	cells := s.Bands * s.Rows
	for _, split := range s.Splits {
		cells += split.Cells
	}
	return cells
}

// Validate reports why a shape cannot be used.
func (s Shape) Validate() error {
	sizes := []int{s.Bands, s.Rows}
	seen := map[[2]uint64]bool{}
	for _, split := range s.Splits {
		source := [2]uint64{split.Job, split.Instance}
		if split.Instance == 0 {
			return errors.New("a source to split must have an instance")
		}
		if seen[source] {
			return errors.New("a source is split twice")
		}
		seen[source] = true
		sizes = append(sizes, split.Cells)
	}
	for _, size := range append(sizes, s.Cells()) {
		if size < 1 || size > maxCells {
			return fmt.Errorf("a number of bands, rows or cells must be from 1 to %d, not %d", maxCells, size)
		}
	}
	return nil
}

// An axis maps hashes to bands, rows or a Split's cells.
type axis struct {
	salt uint64 // differs by metric and by axis, since one hash may pick both the band and the row
	size int
}

func (s Shape) bands(metric uint64) axis { return axis{metric, s.Bands} }
func (s Shape) rows(metric uint64) axis  { return axis{(metric + 1) * golden, s.Rows} }
func (s Split) pods(metric uint64) axis  { return axis{(metric + 2) * golden, s.Cells} }

func (a axis) pick(hash uint64) int {
	return chooseBy(0, bits.RotateLeft64((a.salt^hash)*golden, 29), a.size)
}

// pickAll returns what the hashes pick, or the whole axis for nil.
func (a axis) pickAll(hashes []uint64) (picked []int) {
	if hashes == nil {
		return choices(0, nil, a.size)
	}
	for _, hash := range hashes {
		picked = append(picked, a.pick(hash))
	}
	slices.Sort(picked)
	return slices.Compact(picked)
}

// CellOf returns the cell of a series. A missing label is replaced by the next finer one: job, instance, pod, all labels.
func (s Shape) CellOf(ls labels.Labels) int {
	src := Source{ls.Get(model.MetricNameLabel), PodOf(ls.Get)}
	cell, _ := s.cellOf(xxhash.Sum64String(src.Metric), &src, func() uint64 { return seriesHash(ls) })
	return cell
}

// cellsWith takes the hashes of the pods, or nil for any.
func (s Split) cellsWith(metric uint64, pods []uint64) []int {
	if s.ByLabels {
		pods = nil
	}
	return s.pods(metric).pickAll(pods)
}

// CellsFor returns, in order, every cell that can hold a series of the metric which the matchers select.
func (s Shape) CellsFor(metric string, ms []*labels.Matcher) []int {
	jobs := possibleHashes(ms, model.JobLabel)
	instances := possibleHashes(ms, model.InstanceLabel)
	pods := PodsIn(ms)
	return s.cellsWith(xxhash.Sum64String(metric), jobs, instances, pods)
}

// CellsOfPod returns, in order, every cell that can hold a metric's series of p.
func (s Shape) CellsOfPod(metric string, p Pod) []int {
	var jobs, instances, pods []uint64
	if p.Job != 0 {
		jobs = []uint64{p.Job}
	}
	if p.Instance != 0 { // Otherwise the name may be an outline.
		instances = []uint64{p.Instance}
		pods = []uint64{p.Name}
	}
	return s.cellsWith(xxhash.Sum64String(metric), jobs, instances, pods)
}

// cellsWith takes the hashes that each label may have. A nil list allows any value, or none.
func (s Shape) cellsWith(metric uint64, jobs, instances, pods []uint64) (cells []int) {
	rows := s.rows(metric).pickAll(instances)
	for _, band := range s.bands(metric).pickAll(jobs) {
		for _, row := range rows {
			cells = append(cells, band*s.Rows+row)
		}
	}
	first := s.Bands * s.Rows
	for _, split := range s.Splits {
		if allows(jobs, split.Job) && allows(instances, split.Instance) {
			for _, cell := range split.cellsWith(metric, pods) {
				cells = append(cells, first+cell)
			}
		}
		first += split.Cells
	}
	return cells
}

func allows(hashes []uint64, hash uint64) bool { return hashes == nil || slices.Contains(hashes, hash) }

// possibleHashes returns the hashes of a label's possible values, or nil if the matchers do not list them or allow none.
func possibleHashes(ms []*labels.Matcher, name string) (hashes []uint64) {
	for _, value := range possibleValues(ms, name) {
		hash := hashOf(value)
		if hash == 0 {
			return nil
		}
		hashes = append(hashes, hash)
	}
	return hashes
}
