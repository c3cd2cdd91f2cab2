package drop

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/suite"
)

func parsed(t testing.TB, selector string) *Rule {
	rule, err := Parse(selector)
	require.NoError(t, err, selector)
	return rule
}

func TestASelectorThatIsMalformedOrMatchesEverythingIsRefused(t *testing.T) {
	for want, selectors := range map[string][]string{
		"is not a selector": {"", "m{", `m{a="b"}[5m]`, "sum(m)", `m{a=~"("}`, "m offset 1m", `m{a=b}`, "a b"},
		"would drop all": {
			"{}", `{__name__=~".+"}`, `{__name__=~".*"}`, `{__name__!=""}`, `{__name__!="up"}`, `{__name__=~"[a-zA-Z_:].*"}`,
			`{job!=""}`, `{job=~".+",instance=~".+"}`, `{env!="prod"}`, `{env=""}`, `{__name__=~".+",env!~"prod|test"}`,
		},
		"more than": {strings.Repeat("m", MaxSelectorBytes+1)},
	} {
		for _, selector := range selectors {
			_, err := Parse(selector)
			require.ErrorContains(t, err, want, selector)
			require.Equal(t, fault.KindInvalid, fault.KindOf(err), selector)
		}
	}
}

func TestEachSpellingOfASelectorIsOneRule(t *testing.T) {
	for want, spellings := range map[string][]string{
		`m{a="1",b!=""}`:       {`m{b!="", a='1'}`, `{a=~"1", __name__="m", b!~"",}`, `{"m", a="1", a="1", b!=""}`},
		`{user_id!=""}`:        {`{ user_id != "" }`},
		`{__name__="a.b"}`:     {`{"a.b"}`},
		`m{a=~".*\ufffd"}`:     {`m{a=~'.*\xef\xbf\xbd'}`},
		`{__name__="inf"}`:     {`{"inf"}`},
		`{__name__=~"a_.*|b"}`: {"{__name__=~`a_.*|b`}"},
	} {
		for _, selector := range append(spellings, want) {
			require.Equal(t, want, parsed(t, selector).Selector)
		}
	}
}

func FuzzTheStoredSelectorIsTheSameRule(f *testing.F) {
	for _, seed := range []string{`m{a="1"}`, `{"a.b","c d"!~"x|y"}`, `{__name__=~"m",__name__="n"}`, `{"by"}`, `{a="\xff"}`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, selector string) {
		if rule, err := Parse(selector); err == nil && len(rule.Selector) <= MaxSelectorBytes {
			require.Equal(t, rule.Selector, parsed(t, rule.Selector).Selector)
		}
	})
}

func TestRulesMatchWhatTheirSelectorsDo(t *testing.T) {
	r := suite.Rand(t)
	names := []string{"a", "b", "ab", "a" + strings.Repeat("x", 64)}
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	for range 2000 {
		var all []*Rule
		for range 1 + r.IntN(3) {
			onName := pick(`__name__="`+pick(names...)+`",`, `__name__=~"a|ab",`, `__name__=~"a.+",`, `__name__!="a",`, "")
			if rule, err := Parse("{" + onName + pick(`id="1"`, `id!=""`, `id!="1"`, `id=~"1|2"`, "") + "}"); err == nil {
				all = append(all, rule)
			}
		}
		name, id := pick(names...), pick("", "1", "2", "3")
		series := labels.FromStrings("__name__", name, "id", id)
		want := slices.ContainsFunc(all, func(rule *Rule) bool { return labels.Selector(rule.Matchers).Matches(series) })

		rules := NewRules(all)
		rule, err := new(Pass).Match(rules, []labels.Label{{Name: "id", Value: id}, {Name: "__name__", Value: name}}, &pace{})
		require.NoError(t, err)
		require.Equal(t, want, rule != nil)
		require.True(t, new(Pass).MayMatch(rules, name) || !want)
	}
}

func TestARuleSparesOnlyTheSelectorsThatContradictIt(t *testing.T) {
	rule := parsed(t, `m{env=~"test|dev"}`)
	for selector, want := range map[string]bool{`m{env="prod"}`: true, `n`: true, `m`: false, `m{env="dev"}`: false, `m{env=~"p.*"}`: false} {
		require.Equal(t, want, rule.Spares(parsed(t, selector).Matchers), selector)
	}
}

func TestASendersNamesStayTextInTheCommand(t *testing.T) {
	const tenant, selector = "o'neil(*)", `{"a';echo b;'$c"}`
	out, err := exec.CommandContext(t.Context(), "sh", "-c", `tidemark() { printf '%s\n' "$@"; }; `+Command(tenant, selector)).Output()
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("drop\nadd\n--tenant=%s\n%s\n", tenant, selector), string(out))
}
