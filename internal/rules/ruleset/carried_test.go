package ruleset

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestALabelIsCarriedAsFarAsPromQLKeepsIt(t *testing.T) {
	for query, bySelector := range map[string]string{
		`-(r / 100)`:                      "c",
		`max_over_time(rate(r[5m])[1h:])`: "c",
		`r{c="1"} or r{c=~".*"}`:          ";c",
		`sum(r) or sum by (c) (r)`:        ";c",
		`sum without (c) (r)`:             "",
		`sum without (d) (r)`:             "c",
		`topk(scalar(r), r)`:              "c;",
		`quantile(0.5, r) or absent(r)`:   ";",
		`r / r`:                           "c;",
		`r / on (d) r`:                    ";",
		`r / ignoring (c) r`:              ";",
		`r unless on (d) r`:               "c;",
		`r * on (d) group_left r`:         "c;",
		`r * on (d) group_left (c) r`:     ";c",
		`r * on (d) group_right r`:        ";c",
		`r * on (d) group_right (c) r`:    "c;",

		`sum by (d) (label_replace(r, ("d"), "$1", "c", "(.*)"))`: "d",
		`label_join(r, "d", "-", "e", "c")`:                       "c,d",
		`label_join(r, "d", "-")`:                                 "c",
	} {
		r := &Rule{Query: query, Labels: labels.FromStrings("fixed", "1")}
		var carried []string
		for i := range r.Windows() {
			carried = append(carried, strings.Join(r.Carried(i, []string{"c", "fixed"}), ","))
		}
		require.Equal(t, bySelector, strings.Join(carried, ";"), query)
	}
}
