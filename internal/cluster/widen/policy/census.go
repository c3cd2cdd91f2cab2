package policy

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// A Census lists at most so many sources by themselves, and then so many jobs.
const listedSources, listedJobs = 2048, 512

// A Source is the live series of one metric that have one job and instance. Its hashes are as in a placement.Pod.
// With no Instance it stands for all of a job's series that are not listed by themselves.
type Source struct {
	Job        uint64 `json:"job"`
	Instance   uint64 `json:"instance"`
	Series     int64  `json:"series"`
	LargestPod int64  `json:"largest_pod,omitempty"` // the most series that have one pod label
}

// A Census is one metric's live series on some shards.
type Census struct {
	Sources     []Source `json:"sources"`      // the largest first
	LargestPart int64    `json:"largest_part"` // the most series on one of the shards
	Bytes       int64    `json:"bytes"`        // an estimate of its history, in one copy
	// Memory is what one copy of its series takes, as in cluster.Size. A node of 0.6.0 does not say.
	Memory int64 `json:"memory,omitempty"`
}

// Series returns the number of all series.
func (c Census) Series() (total int64) {
	for _, s := range c.Sources {
		total += s.Series
	}
	return total
}

// sizeOf returns what so many of the series take.
func (c Census) sizeOf(series int64) cluster.Size {
	share := float64(series) / float64(c.Series())
	memory := int64(share * float64(c.Memory))
	return cluster.Size{Bytes: int64(share * float64(c.Bytes)), Memory: memory, Checkpoint: memory}
}

// Plus returns the census of the shards of both. A pod that lies on several shards counts as if it were the largest on each.
func (c Census) Plus(other Census) Census {
	return Census{
		Sources:     condense(slices.Concat(c.Sources, other.Sources)),
		LargestPart: max(c.LargestPart, other.LargestPart),
		Bytes:       c.Bytes + other.Bytes,
		Memory:      c.Memory + other.Memory,
	}
}

// A Counter takes the census of one shard. The zero value is empty.
type Counter struct {
	pods map[placement.Pod]int64
}

// Add counts one series.
func (c *Counter) Add(p placement.Pod) {
	if c.pods == nil {
		c.pods = map[placement.Pod]int64{}
	}
	c.pods[p]++
}

// Census returns what has been counted, but for its Bytes and Memory.
func (c *Counter) Census() (census Census) {
	sources := map[placement.Pod]Source{}
	for p, series := range c.pods {
		key := placement.Pod{Job: p.Job, Instance: p.Instance}
		s := sources[key]
		s.Job = p.Job
		s.Instance = p.Instance
		s.Series += series
		if p.Name != 0 {
			s.LargestPod = max(s.LargestPod, series)
		}
		sources[key] = s
		census.LargestPart += series
	}
	for _, s := range sources {
		census.Sources = append(census.Sources, s)
	}
	census.Sources = condense(census.Sources)
	return census
}

// condense adds up equal sources, and then folds the small ones into their jobs, and the small jobs into none.
func condense(sources []Source) []Source {
	sources = sum(sources)
	listed := 0
	for i := range sources {
		if s := &sources[i]; s.Instance != 0 && listed < listedSources {
			listed++
		} else if s.Instance != 0 {
			*s = Source{Job: s.Job, Series: s.Series}
		}
	}
	sources = sum(sources)
	listed = 0
	for i := range sources {
		if s := &sources[i]; s.Instance == 0 && listed < listedJobs {
			listed++
		} else if s.Instance == 0 {
			*s = Source{Series: s.Series}
		}
	}
	return sum(sources)
}

// largestPodOf takes two shards' parts of a source. With no instance a pod lies on one shard, so the two have different pods.
func largestPodOf(a, b Source) int64 {
	if a.Instance == 0 {
		return max(a.LargestPod, b.LargestPod)
	}
	return a.LargestPod + b.LargestPod
}

// sum returns each job and instance once, the largest first.
func sum(sources []Source) (sums []Source) {
	byName := func(a, b Source) int { return cmp.Or(cmp.Compare(a.Job, b.Job), cmp.Compare(a.Instance, b.Instance)) }
	slices.SortFunc(sources, byName)
	for _, s := range sources {
		if last := len(sums) - 1; last >= 0 && byName(sums[last], s) == 0 {
			sums[last].Series += s.Series
			sums[last].LargestPod = largestPodOf(sums[last], s)
		} else {
			sums = append(sums, s)
		}
	}
	slices.SortStableFunc(sums, func(a, b Source) int { return cmp.Compare(b.Series, a.Series) })
	return sums
}
