// Package tenant keeps tenants' series apart by their metric names.
//
// A gateway stores the metric up of the tenant shop under the name __tenant__/shop/up. The default tenant's metrics keep their
// names. Placement, series keys, indexes, metadata, exemplars, hints and summaries all go by the stored name, so each of them
// separates tenants without knowing of them.
//
// Every series passes through Scope.Store on its way in, every selector through Scope.Select, and every result through Scope.Show.
// The form of a stored name is part of the data format.
package tenant

import (
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// An ID is a tenant's name, except that the default tenant's is empty. So an operator can rename that one.
type ID string

// Default is the tenant of a request that names none, and of all that releases up to 0.3.0 stored.
const Default ID = ""

// Label names the tenant of each series in a read of several tenants.
const Label = "__tenant_id__"

// FreeReplicas of a series count once against a quota, and each further one as a series. So a pair may restart under new names.
const FreeReplicas = 4

// reserved begins the stored name of every metric that is not the default tenant's.
const reserved = "__tenant__/"

// ErrReserved refuses a metric of the default tenant that would pass for another tenant's.
var ErrReserved = fmt.Errorf("names that begin with %s are reserved", reserved)

var validName = regexp.MustCompile(`^[A-Za-z0-9!_.*'()-]+$`)

// CheckName returns why a name cannot be a tenant's.
func CheckName(name string) error {
	if len(name) > 150 || !validName.MatchString(name) || name == "." || name == ".." {
		return fmt.Errorf("%.200q is not a tenant's name: use up to 150 letters, digits and the characters -_.!*'()", name)
	}
	return nil
}

// Named returns the tenant with a name that CheckName has accepted.
func Named(name, defaultName string) ID {
	if name == defaultName {
		return Default
	}
	return ID(name)
}

// Name is the inverse of Named.
func (id ID) Name(defaultName string) string {
	if id == Default {
		return defaultName
	}
	return string(id)
}

// prefix begins the stored names of the tenant's metrics.
func (id ID) prefix() string {
	if id == Default {
		return ""
	}
	return reserved + string(id) + "/"
}

// IsReserved reports whether a name cannot be that of a metric of the default tenant.
func IsReserved(name string) bool { return strings.HasPrefix(name, reserved) }

// StoredName returns the name under which a metric of the tenant is stored, or ErrReserved.
func (id ID) StoredName(metric string) (string, error) {
	if id == Default && IsReserved(metric) {
		return "", ErrReserved
	}
	return id.prefix() + metric, nil
}

// Store is StoredName for a series.
func (id ID) Store(lset labels.Labels) (labels.Labels, error) {
	name, err := id.StoredName(lset.Get(model.MetricNameLabel))
	if err != nil || id == Default {
		return lset, err
	}
	return withName(lset, name), nil
}

// Among returns those of some sorted stored names that can be the tenant's. For the default tenant those are all.
func (id ID) Among(sorted []string) []string {
	prefix := id.prefix()
	first, _ := slices.BinarySearch(sorted, prefix)
	sorted = sorted[first:]
	return sorted[:sort.Search(len(sorted), func(i int) bool { return !strings.HasPrefix(sorted[i], prefix) })]
}

// Split is the inverse of StoredName.
func Split(stored string) (_ ID, metric string) {
	rest, isReserved := strings.CutPrefix(stored, reserved)
	if !isReserved {
		return Default, stored
	}
	id, metric, found := strings.Cut(rest, "/")
	if id == "" || !found {
		return Default, stored
	}
	return ID(id), metric
}

// OfMetric returns the tenant of a stored name.
func OfMetric(stored string) ID {
	id, _ := Split(stored)
	return id
}

// OfSeries returns the tenant of a stored series.
func OfSeries(stored labels.Labels) ID { return OfMetric(stored.Get(model.MetricNameLabel)) }

// Metric returns a stored name as its tenant wrote it.
func Metric(stored string) string {
	_, metric := Split(stored)
	return metric
}

// Mark says whose a text is, in a list that has all tenants' texts. For example, it gives "[shop] sum(up)". The default tenant's
// texts have no mark, and must not begin with a bracket.
func (id ID) Mark(text string) string {
	if id == Default {
		return text
	}
	return "[" + string(id) + "] " + text
}

// Unmark is the inverse of Mark.
func Unmark(marked string) (_ ID, text string) {
	rest, isMarked := strings.CutPrefix(marked, "[")
	if !isMarked {
		return Default, marked
	}
	id, text, _ := strings.Cut(rest, "] ")
	return ID(id), text
}

func withName(lset labels.Labels, name string) labels.Labels {
	b := labels.NewScratchBuilder(lset.Len())
	lset.Range(func(l labels.Label) {
		if l.Name == model.MetricNameLabel {
			l.Value = name
		}
		b.Add(l.Name, l.Value)
	})
	return b.Labels()
}
