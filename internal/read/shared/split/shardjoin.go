package split

import "slices"

// A Join is one or more joins with the same info side that the shards can do, as partial.Join describes. Nothing else in the
// query uses its leaves, and they all have the same steps.
type Join struct {
	Info  int   // indexes Parts
	Parts []int // the other sides
	// On are the labels that are matched, Spent those of them that nothing above looks at, and Include those that are copied.
	On, Spent, Include []string
}

// shardJoins merges the joins that are alike, and drops those whose leaves are pinned or have other uses.
func (q *Query) shardJoins(single []Join) (all []Join) {
	for _, j := range single {
		if i := slices.IndexFunc(all, j.like); i >= 0 {
			all[i].Parts = append(all[i].Parts, j.Parts...)
		} else {
			all = append(all, j)
		}
	}
	uses := q.countUses()
	return slices.DeleteFunc(all, func(j Join) bool {
		own := map[int]int{j.Info: len(j.Parts)}
		for _, i := range j.Parts {
			own[i]++
		}
		for i, n := range own {
			if n != uses[i] || q.Parts[i].at != nil {
				return true
			}
		}
		return slices.Contains(j.Parts, j.Info)
	})
}

func (j Join) like(o Join) bool {
	return j.Info == o.Info && slices.Equal(j.On, o.On) && slices.Equal(j.Spent, o.Spent) && slices.Equal(j.Include, o.Include)
}
