package summary

import (
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/node/summary/tight"
)

// column indexes a part's groups by one label. Values are numbered in the order of their first groups. It changes only under
// the part's exclusive lock, except for patterns.
type column struct {
	name    string
	valueOf []int32 // by group
	values  valueList
	index   index
	sorted  []int32            // the values' numbers, by their texts
	groups  tight.Lists[int32] // by value

	patternsMu   sync.Mutex
	patterns     map[pattern]accepted
	patternBytes int
}

// pattern is a matcher that must try every value, such as pod=~".*web.*".
type pattern struct {
	kind labels.MatchType
	text string
}

// accepted is the values that a pattern matches, of the first so many.
type accepted struct {
	values []int32
	tried  int
}

type labelValue string

func (v labelValue) Hash() uint64 { return xxhash.Sum64String(string(v)) }

type valueList []string

func (l valueList) count() int                  { return len(l) }
func (l valueList) key(i int) labelValue        { return labelValue(l[i]) }
func (l valueList) is(i int, v labelValue) bool { return l[i] == string(v) }

// newColumn indexes so many groups.
func newColumn(name string, groups int, valueOf func(group int) string) *column {
	c := &column{name: strings.Clone(name), valueOf: make([]int32, 0, groups)}
	for g := range groups {
		c.list(valueOf(g))
	}
	c.groups.Pack()
	c.sorted = make([]int32, len(c.values))
	for i := range c.sorted {
		c.sorted[i] = int32(i)
	}
	slices.SortFunc(c.sorted, func(a, b int32) int { return strings.Compare(c.values[a], c.values[b]) })
	return c
}

// add takes in the next group.
func (c *column) add(value string) {
	if c.list(value) {
		c.sorted = slices.Insert(tight.Grow(c.sorted, 1), c.search(value), int32(len(c.values)-1))
	}
}

// list is add without the order of the values. It reports whether the value is new.
func (c *column) list(value string) bool {
	id, known := c.find(value)
	if !known {
		id = int32(len(c.values))
		c.values = tight.Append(c.values, value)
		c.index = extend(c.index, c.values)
	}
	c.groups.Add(id, int32(len(c.valueOf)))
	c.valueOf = tight.Append(c.valueOf, id)
	return !known
}

func (c *column) find(value string) (id int32, ok bool) {
	i, ok := find(c.index, c.values, labelValue(value))
	return int32(i), ok
}

// search returns how many values sort before a text.
func (c *column) search(text string) int {
	return sort.Search(len(c.sorted), func(i int) bool { return c.values[c.sorted[i]] >= text })
}

// withPrefix returns the values that begin with a text.
func (c *column) withPrefix(prefix string) []int32 {
	rest := c.sorted[c.search(prefix):]
	return rest[:sort.Search(len(rest), func(i int) bool { return !strings.HasPrefix(c.values[rest[i]], prefix) })]
}

// recall returns what is known of a pattern.
func (c *column) recall(m *labels.Matcher) accepted {
	c.patternsMu.Lock()
	defer c.patternsMu.Unlock()
	return c.patterns[pattern{m.Type, m.Value}]
}

// match tries a pattern on the values that it has not met, and remembers the outcome. So a rule's next evaluation tries only
// the pods that are new.
func (c *column) match(m *labels.Matcher, known accepted) []int32 {
	const perPattern, perValue = 96, 4
	if known.tried == len(c.values) {
		return known.values
	}
	values := slices.Clip(known.values) // Other reads may have the same.
	for id := known.tried; id < len(c.values); id++ {
		if m.Matches(c.values[id]) {
			values = append(values, int32(id))
		}
	}
	if len(c.values) <= fewGroups {
		return values
	}
	c.patternsMu.Lock()
	defer c.patternsMu.Unlock()
	if c.patterns == nil || c.patternBytes > 32*len(c.values) { // Patterns that nobody repeats must not pile up.
		c.patterns = map[pattern]accepted{}
		c.patternBytes = 0
	}
	key := pattern{m.Type, strings.Clone(m.Value)}
	old, had := c.patterns[key]
	if !had {
		c.patternBytes += perPattern + len(key.text)
	}
	c.patternBytes += perValue * (len(values) - len(old.values))
	c.patterns[key] = accepted{values, len(c.values)}
	return values
}

func (c *column) bytes() int {
	c.patternsMu.Lock()
	defer c.patternsMu.Unlock()
	return tight.Bytes(c.valueOf) + tight.Bytes(c.values) + tight.Bytes(c.index) + tight.Bytes(c.sorted) + c.groups.Bytes() + c.patternBytes
}
