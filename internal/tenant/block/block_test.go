package block

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAQueryIsBlockedInEachSpellingAndNoOtherIs(t *testing.T) {
	for _, c := range []struct {
		blocked     string
		same, other []string
	}{
		{
			`sum by (a, b) (rate(m{x="1",y=~"2|3"}[1m]))`,
			[]string{
				`SUM(rate(m{y=~'2|3', x="1",}[60s])) BY (b, a, a) # why`,
				"(sum by (b,a) ((rate({__name__=`m`,x=~\"1\",y=~\"2|3\"}[60]))))",
				`sum by ("a", b) (rate({"\x6d", "x"="1", y=~"2\x7c3"}[1m] offset 0s))`,
			},
			[]string{
				`sum by (a) (rate(m{x="1",y=~"2|3"}[1m]))`, `sum without (a, b) (rate(m{x="1",y=~"2|3"}[1m]))`,
				`sum by (a, b) (rate(m{x="1",y=~"2|3"}[2m]))`, `sum by (a, b) (rate(m{x="1",y="2|3"}[1m]))`,
				`sum by (a, b) (rate(m{x="1",y=~"2|3"}[1m])) > 1`, `sum by (a, b) (rate(m{x="1",y=~"2|3"}[1m]`,
			},
		},
		{`a + b * c`, []string{`(a) + ((b) * c)`}, []string{`(a + b) * c`}},
		{`a - b - c`, []string{`(a - b) - c`}, []string{`a - (b - c)`}},
		{`-2 ^ a`, []string{`-(2 ^ a)`}, []string{`(-2) ^ a`}},
		{`a * on (x, y) group_left (p, q) b > 1e3`, []string{`(a*ON(y,x)GROUP_LEFT(q,p)b)>1000.0`}, []string{`a * on (x, y) group_right (p, q) b > 1e3`}},
		{`max_over_time((a + b)[1h:]) > 60`, []string{`max_over_time(((a) + b)[60m:]) > 1m`}, []string{`max_over_time((a + b)[1h:1m]) > 60`}},
		{`sum(rate(m[1d]))`, []string{`sum(rate(m[(1d)]))`, `sum(rate(m[((+24h))]))`, `sum(rate(m[-(-86400)] offset (0s)))`}, []string{`sum(rate(m[(2d)]))`}},
		{`m offset -1h`, []string{`m offset (-1h)`, `m offset -(60m)`, `m offset -((3600))`}, []string{`m offset (1h)`, `m`}},
		{`max_over_time(m[1d:1m] offset 5m)`, []string{`max_over_time(m[(1d):(60s)] offset ((5m)))`}, []string{`max_over_time(m[1d:(2m)] offset 5m)`}},
		{`rate(m[1m + 2 * step()])`, []string{`rate(m[((60s) + (2 * (step())))])`}, []string{`rate(m[(1m + 2) * step()])`}},
		{`m offset (-2 ^ 2)`, []string{`m offset (-(2 ^ 2))`}, []string{`m offset ((-2) ^ 2)`}},
		{`hits{path=~".*\ufffd.*"}`, []string{`hits{path=~'.*\xef\xbf\xbd.*'}`}, []string{`hits{path=~".*.*"}`}},
		{`sum by ("nan", "without") (x) / on ("Inf") y`, []string{`sum(x) by ('without', 'nan') / on('Inf') y`}, []string{`sum by ("nan") (x) / on ("Inf") y`}},
		{`vector(1)`, []string{`vector( 1.0 )`}, []string{`vector(2)`}},
	} {
		query, err := Parse(c.blocked)
		require.NoError(t, err)
		for _, text := range append(c.same, c.blocked, query.Text) {
			require.True(t, Queries{query}.Has(text), text)
		}
		for _, text := range c.other {
			require.False(t, Queries{query}.Has(text), text)
		}
	}
}

// The gateway rewrites such expressions before it parses a query.
func TestAQueryWithAVariableOfManyChoicesIsBlocked(t *testing.T) {
	for _, form := range []string{`pod%d-[^-]+`, `host\.example\.%d`, `node-number-%d`} {
		var choices []string
		for i := range 300 {
			choices = append(choices, fmt.Sprintf(form, i))
		}
		expr := "(" + strings.Join(choices, "|") + ")"
		spellings := []string{fmt.Sprintf("m{a=~%q}", expr), "m{a=~`" + expr + "`}"}
		for _, blocked := range spellings {
			query, err := Parse(blocked)
			require.NoError(t, err)
			stored, err := Parse(query.Text)
			require.NoError(t, err)
			for _, text := range spellings {
				require.True(t, Queries{stored}.Has(text), form)
			}
		}
	}
}

func TestWhatAnEarlierReleaseStoredCanBeUnblocked(t *testing.T) {
	for asked, stored := range map[string]string{`rate(m[1d])`: `rate(m[(1d)])`, `sum by ("nan") (x{a="b"})`: `sum by (nan) (x{a="b"})`} {
		query, err := Parse(asked)
		require.NoError(t, err)
		require.True(t, query.IsStoredAs(stored), stored)
		require.False(t, query.IsStoredAs("y"+stored), stored)
	}
}

func FuzzTheStoredTextBlocksTheQuery(f *testing.F) {
	for _, seed := range []string{`(-2) ^ -a`, `- - a`, `+a`, `topk(1, {"on"} @ end())`, `info(a, {b=~"c"})`, `(a offset 1m)[5m:] offset -1m`, `"text"`, `(-0) ^ 2`,
		`a[(0.0001)]`, `a[(-1m)]`, `a offset ((-2) ^ 2)`, `a offset -max_of(1m, (step())) + 1`, `a[1h:(0)]`, `a offset (1e-9)`, `sum by ("inf") (a{b="\ufffd"})`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		query, err := Parse(text)
		if err != nil {
			return
		}
		stored, err := Parse(query.Text)
		require.NoError(t, err)
		require.Equal(t, query.Text, stored.Text)
		require.True(t, Queries{stored}.Has(text))
	})
}
