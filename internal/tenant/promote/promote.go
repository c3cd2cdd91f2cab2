// Package promote says which OTLP resource attributes become labels of a tenant's series. It has no I/O.
//
// The choice names series, so all gateways must make the same one for a point, however late or often the point is sent. So it
// goes by the point's own time: a Schedule keeps every change, and a change begins only once no gateway can have missed it.
// journal/otlp-promotion.md has the reasons.
package promote

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"harborline.example/tidemark/internal/fault"
)

const (
	// Notice is how long after its command a change begins. It outlasts the 15 s that storing the change may take, and the 4 s
	// for which a gateway may then go by its old copy.
	Notice = 30 * time.Second

	maxChanges = 100
	// A series has at most 128 labels, and a label's name 1 KiB.
	maxNames, maxNameBytes, maxRuleBytes = 128, 1 << 10, 8 << 10
)

// Rule is a set of attributes. The zero value is empty.
type Rule struct {
	// All turns Names into the exceptions.
	All   bool     `json:"all,omitempty"`
	Names []string `json:"names,omitempty"` // sorted, as they are sent: k8s.pod.name
}

// NewRule takes names with commas between them.
func NewRule(all bool, list string) (Rule, error) {
	r := Rule{All: all}
	for name := range strings.SplitSeq(list, ",") {
		if name = strings.TrimSpace(name); name != "" {
			r.Names = append(r.Names, name)
		}
	}
	slices.Sort(r.Names)
	r.Names = slices.Compact(r.Names)
	return r, r.check()
}

func (r Rule) check() error {
	if len(r.Names) > maxNames || len(strings.Join(r.Names, "")) > maxRuleBytes {
		return fault.Invalid("a list of resource attributes can have %d names, with %d KiB in all", maxNames, maxRuleBytes>>10)
	}
	for _, name := range r.Names {
		if len(name) > maxNameBytes || !strings.ContainsFunc(name, isLetterOrDigit) {
			return fault.Invalid("the attribute %.100q cannot become a label", name)
		}
	}
	if !slices.IsSorted(r.Names) {
		return fault.Invalid("the resource attributes are not sorted")
	}
	return nil
}

func isLetterOrDigit(c rune) bool {
	return strings.ContainsRune("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789", c)
}

// Has reports whether an attribute is promoted.
func (r Rule) Has(attribute string) bool {
	_, isListed := slices.BinarySearch(r.Names, attribute)
	return isListed != r.All
}

// IsEmpty reports whether no attribute is.
func (r Rule) IsEmpty() bool { return !r.All && len(r.Names) == 0 }

func (r Rule) String() string {
	names := strings.Join(r.Names, ", ")
	switch {
	case r.IsEmpty():
		return "none"
	case !r.All:
		return names
	case names == "":
		return "all"
	}
	return "all but " + names
}

// Change is a Rule for the points from some time on.
type Change struct {
	From int64 `json:"from_ms"` // inclusive
	Rule
}

// Schedule is changes in order of time. Nothing is promoted before the first.
type Schedule []Change

// Index returns which change holds for a point's time, or -1.
func (s Schedule) Index(t int64) int {
	i, isAt := slices.BinarySearchFunc(s, t, func(c Change, t int64) int { return cmp.Compare(c.From, t) })
	if isAt {
		return i
	}
	return i - 1
}

// Last returns the newest change, or nil.
func (s Schedule) Last() *Change {
	if len(s) == 0 {
		return nil
	}
	return &s[len(s)-1]
}

// With returns a schedule in which a rule begins Notice after now, unless it is the newest already. No point older than floor can be
// stored any more, so the changes that had ended by then are forgotten.
func (s Schedule) With(r Rule, now time.Time, floor int64) (Schedule, error) {
	next := Change{From: now.Add(Notice).UnixMilli(), Rule: r}
	if last := s.Last(); last != nil {
		if last.All == r.All && slices.Equal(last.Names, r.Names) {
			return s, nil
		}
		next.From = max(next.From, last.From+1)
	}
	if len(s) >= maxChanges {
		s = s[max(s.Index(floor), 0):]
	}
	if len(s) >= maxChanges {
		return nil, fault.Invalid("the promoted attributes can change only %d times within the cluster's retention", maxChanges)
	}
	return append(slices.Clone(s), next), nil
}

// Or follows another schedule until s begins.
func (s Schedule) Or(defaults Schedule) Schedule {
	if len(s) == 0 {
		return defaults
	}
	return slices.Concat(defaults[:defaults.Index(s[0].From-1)+1], s)
}

// Check is for a schedule that comes from a backup.
func (s Schedule) Check() error {
	if len(s) > maxChanges {
		return fault.Invalid("the promoted attributes have over %d changes", maxChanges)
	}
	for i, c := range s {
		if c.From <= 0 || (i > 0 && c.From <= s[i-1].From) {
			return fault.Invalid("the changes of the promoted attributes are not in order of time")
		}
		if err := c.check(); err != nil {
			return err
		}
	}
	return nil
}
