package tenant

import "github.com/cespare/xxhash/v2"

// A Target stands for the series of a tenant that share job and instance, and so mostly come in one scrape.
type Target uint64

// TargetOf takes a function that gives the values of a series' labels. A series without an instance has no target.
func TargetOf(value func(name string) string) (_ Target, ok bool) {
	instance := value("instance")
	return Target(3*xxhash.Sum64String(value("job")) ^ xxhash.Sum64String(instance)), instance != ""
}
