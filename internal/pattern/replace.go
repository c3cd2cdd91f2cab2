package pattern

import (
	"context"
	"strings"

	"github.com/grafana/regexp"
	"github.com/prometheus/prometheus/model/labels"
)

// promptSteps take a few milliseconds.
const promptSteps = 1 << 20

// A Replacer is the matching of label_replace.
type Replacer struct {
	re       *regexp.Regexp
	template string
	perByte  int
}

// NewReplacer fails if the expression is invalid.
func NewReplacer(expr, template string) (*Replacer, error) {
	re, err := regexp.Compile("^(?s:" + expr + ")$")
	if err != nil {
		return nil, err
	}
	return &Replacer{re, template, Of(expr).PerByte}, nil
}

// Replace expands the template if all of a text matches. A long match is given up when ctx ends, so the caller must then drop the result.
func (r *Replacer) Replace(ctx context.Context, text string) (value string, matches bool) {
	var groups []int
	if len(text)*r.perByte <= promptSteps {
		groups = r.re.FindStringSubmatchIndex(text)
	} else {
		groups = r.re.FindReaderSubmatchIndex(newPausingReader(text, r.perByte, ctx.Err))
	}
	if groups == nil {
		return "", false
	}
	return string(r.re.ExpandString(nil, r.template, text, groups)), true
}

// MatchesWith is m.Matches, and calls pause now and then during a long match. An error from that ends it.
func MatchesWith(m *labels.Matcher, value string, pause func() error) (bool, error) {
	if !IsRegexp(m.Type) {
		return m.Matches(value), nil
	}
	e := adopt(m).compiled()
	perByte := e.outline()[0].PerByte
	if e.program == nil || len(value)*perByte <= promptSteps {
		return m.Matches(value), nil
	}
	text := newPausingReader(value, perByte, pause)
	return e.program.MatchReader(text) == (m.Type == labels.MatchRegexp), text.err
}

// A pausingReader ends its text early, once pause has failed.
type pausingReader struct {
	text        *strings.Reader
	every, left int // runes from one pause to the next
	pause       func() error
	err         error
}

func newPausingReader(text string, perByte int, pause func() error) *pausingReader {
	const stepsPerPause = 1 << 14
	return &pausingReader{text: strings.NewReader(text), every: stepsPerPause / perByte, pause: pause}
}

func (r *pausingReader) ReadRune() (rune, int, error) {
	if r.left--; r.left < 0 && r.err == nil {
		r.left = r.every
		r.err = r.pause()
	}
	if r.err != nil {
		return 0, 0, r.err
	}
	return r.text.ReadRune()
}
