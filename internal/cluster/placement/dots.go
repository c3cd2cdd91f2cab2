package placement

import (
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Dashboards say instance=~"$instance", and Grafana puts an address there unescaped, such as 10.0.0.1:80. Each dot then matches
// any character, so the query would have to ask all of the metric's shards, although it nearly always selects only that address.
//
// A value's outline is its length, its first and last character, and the positions of its dots. Any other match, such as
// 10.0.011:80, has the same outline but for some missing dots. A metric's instances have few outlines. If none of those others is
// among them, the matcher can be routed as an equality.

// maxDots bounds the outlines that one matcher stands for.
const maxDots = 5

// OutlineOf returns the hash of an instance's outline, which is never 0.
func OutlineOf(instance string) uint64 {
	var capacity [maxDots]uint64
	hash, dots := partsOf(instance, capacity[:0])
	for _, dot := range dots {
		hash ^= dot
	}
	return hash | 1
}

// partsOf returns a hash of the length and the ends, and appends one of each dot's place.
func partsOf(s string, dots []uint64) (uint64, []uint64) {
	mix := func(x uint64) uint64 { return bits.RotateLeft64(x*golden, 29) * golden }
	first, _ := utf8.DecodeRuneInString(s)
	last, _ := utf8.DecodeLastRuneInString(s)
	length := uint64(0)
	for _, c := range s {
		length++
		if c == '.' {
			dots = append(dots, mix(length))
		}
	}
	return mix(length<<42 | uint64(first)<<21 | uint64(last)), dots
}

// AddressIn finds a matcher of instance that is plain text but for its dots. It returns the matchers with that as an equality, and
// the outlines of all the other values that it matches. They are nil if there is no such matcher.
func AddressIn(ms []*labels.Matcher) (literal []*labels.Matcher, outlines []uint64) {
	for i, m := range ms {
		if m.Name != model.InstanceLabel || m.Type != labels.MatchRegexp || strings.Trim(m.Value, ".") != m.Value {
			continue
		}
		hash, dots := partsOf(m.Value, nil)
		if plain := strings.ReplaceAll(m.Value, ".", ""); len(dots) == 0 || len(dots) > maxDots || regexp.QuoteMeta(plain) != plain {
			continue
		}
		for kept := range 1<<len(dots) - 1 {
			outline := hash
			for k, dot := range dots {
				outline ^= dot * uint64(kept>>k&1)
			}
			outlines = append(outlines, outline|1)
		}
		literal = slices.Clone(ms)
		literal[i] = &labels.Matcher{Type: labels.MatchEqual, Name: m.Name, Value: m.Value}
		return literal, outlines
	}
	return nil, nil
}
