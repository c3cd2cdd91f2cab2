package pattern

import (
	"context"
	"regexp"
	"strings"
)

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
		groups = r.re.FindReaderSubmatchIndex(runesUntil{ctx, strings.NewReader(text)})
	}
	if groups == nil {
		return "", false
	}
	return string(r.re.ExpandString(nil, r.template, text, groups)), true
}

// runesUntil ends a text early, once ctx has ended.
type runesUntil struct {
	ctx  context.Context
	text *strings.Reader
}

func (r runesUntil) ReadRune() (rune, int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, 0, err
	}
	return r.text.ReadRune()
}
