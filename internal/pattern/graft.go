package pattern

import (
	"reflect"
	"unsafe"

	"github.com/grafana/regexp"
	"github.com/prometheus/prometheus/model/labels"
)

// Prometheus' parser and engine take only a labels.Matcher, whose one constructor compiles. So this file sets the private fields
// through which such a matcher runs. A field that changes its name or type stops every program and test at its start.
// journal/patterns-as-work.md has the alternatives.
var (
	regexField = fieldOf[labels.Matcher, *labels.FastRegexMatcher]("re")

	textField    = fieldOf[labels.FastRegexMatcher, string]("reString")
	programField = fieldOf[labels.FastRegexMatcher, *regexp.Regexp]("re")
	setField     = fieldOf[labels.FastRegexMatcher, []string]("setMatches")
	prefixField  = fieldOf[labels.FastRegexMatcher, string]("prefix")
	quickField   = fieldOf[labels.FastRegexMatcher, labels.StringMatcher]("stringMatcher")
	matchField   = fieldOf[labels.FastRegexMatcher, func(string) bool]("matchString")
)

// A field is the offset of a T in an S.
type field[S, T any] uintptr

func fieldOf[S, T any](name string) field[S, T] {
	f, ok := reflect.TypeFor[S]().FieldByName(name)
	if !ok || f.Type != reflect.TypeFor[T]() {
		panic("Prometheus' matchers have changed their field " + name)
	}
	return field[S, T](f.Offset)
}

func (f field[S, T]) in(s *S) *T { return (*T)(unsafe.Add(unsafe.Pointer(s), f)) }

// graft returns m with the given results of Matches, SetMatches and Prefix.
func graft(m labels.Matcher, h *handle, matches func(string) bool, set []string, prefix string) *labels.Matcher {
	regex := new(labels.FastRegexMatcher)
	*textField.in(regex) = m.Value
	*quickField.in(regex) = h
	*matchField.in(regex) = matches
	*setField.in(regex) = set
	*prefixField.in(regex) = prefix
	*regexField.in(&m) = regex
	return &m
}

// handleOf returns nil unless this package has made m, with a regular expression.
func handleOf(m *labels.Matcher) *handle {
	regex := *regexField.in(m)
	if regex == nil {
		return nil
	}
	h, _ := (*quickField.in(regex)).(*handle)
	return h
}

// programOf returns the program on which Prometheus' matcher falls back, or nil if it has a quicker way.
func programOf(m *labels.Matcher) *regexp.Regexp {
	regex := *regexField.in(m)
	if *quickField.in(regex) != nil {
		return nil
	}
	return *programField.in(regex)
}
