package cli

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/fault"
)

// The preview counts so many series, and shows so many of them and of their metrics.
const previewCounts, previewShows = 100_000, 10

type deleteCmd struct {
	remote
	Selectors []string `arg:"" name:"selector" sep:"none" help:"Series to delete, such as 'http_requests_total{job=\"test\"}'."`
	Start     boundary `env:"-" placeholder:"TIME" help:"Keep the samples before this time."`
	End       boundary `env:"-" placeholder:"TIME" help:"Keep the samples after this time."`
	Yes       bool     `env:"-" help:"Delete them, for good. Without it, the command only says what would go."`
}

// deletionPreview is what a deletion concerns.
type deletionPreview struct {
	Series   int            `json:"series"`
	More     bool           `json:"more"` // there are more than were counted
	Metrics  map[string]int `json:"metrics"`
	Examples []string       `json:"examples"`
	Deleted  bool           `json:"deleted"`
}

func (cmd deleteCmd) Run(c console) error {
	form, span := url.Values{"match[]": cmd.Selectors}, ""
	for _, bound := range []struct {
		name, word string
		boundary
	}{{"start", "from", cmd.Start}, {"end", "up to", cmd.End}} {
		if bound.given {
			form.Set(bound.name, bound.at.Format(time.RFC3339Nano))
			span += fmt.Sprintf(" %s %s", bound.word, timeText(bound.at.UnixMilli()))
		}
	}
	p, err := cmd.preview(c, maps.Clone(form))
	if err != nil {
		return err
	}
	p.Deleted = cmd.Yes
	if cmd.Yes {
		if err := cmd.sendDated(c, form); err != nil {
			return err
		}
	}
	if err := cmd.print(c, p, func(s *sheet) { p.print(s, span) }); err != nil || cmd.Yes || p.Series == 0 {
		return err
	}
	return fault.Invalid("nothing has changed, so add --yes to go ahead")
}

// sendDated sends a deletion that lapses if it is held up on its way. The date must be by the gateway's clock, so the first
// try has none that could pass, and learns it. Behind a load balancer, a gateway whose clock is ahead can cost another.
func (cmd deleteCmd) sendDated(c console, form url.Values) error {
	const maxTries = 8
	gatewayTime := "0"
	cmd.onHeader = func(h http.Header) { gatewayTime = h.Get(api.TimeHeader) }
	for range maxTries {
		form.Set("sent", gatewayTime)
		gatewayTime = ""
		resp, err := cmd.do(c, http.MethodPost, "/api/v1/admin/tsdb/delete_series", form)
		if err == nil {
			return resp.Body.Close()
		}
		if gatewayTime == "" {
			return err
		}
	}
	return fault.Refused("nothing was deleted, because each request took seconds to reach the gateway")
}

func (cmd deleteCmd) preview(c console, form url.Values) (deletionPreview, error) {
	var reply struct{ Data []labels.Labels }
	form.Set("limit", strconv.Itoa(previewCounts+1))
	if _, err := cmd.fetch(c, http.MethodPost, "/api/v1/series?"+api.WithExpired, form, &reply); err != nil {
		return deletionPreview{}, err
	}
	p := deletionPreview{Series: min(len(reply.Data), previewCounts), More: len(reply.Data) > previewCounts, Metrics: map[string]int{}}
	for i, lset := range reply.Data[:p.Series] {
		p.Metrics[lset.Get(model.MetricNameLabel)]++
		if i < previewShows {
			p.Examples = append(p.Examples, lset.String())
		}
	}
	return p, nil
}

func (p deletionPreview) print(s *sheet, span string) {
	what := fmt.Sprintf("all samples%s of %d series", span, p.Series)
	if p.More {
		what = fmt.Sprintf("all samples%s of more than %d series", span, p.Series)
	}
	switch {
	case p.Series == 0:
		s.line("No series with samples%s matches.", span)
		return
	case p.Deleted:
		s.line("Deleted %s. A sender that still has such series will write them again.", what)
		return
	}
	s.line("This would delete %s.", what)
	s.section("METRIC", "SERIES")
	names := slices.SortedFunc(maps.Keys(p.Metrics), func(a, b string) int { return cmp.Or(p.Metrics[b]-p.Metrics[a], cmp.Compare(a, b)) })
	for _, name := range names[:min(len(names), previewShows)] {
		s.row(name, p.Metrics[name])
	}
	if len(names) > previewShows {
		s.line("and %d more metrics", len(names)-previewShows)
	}
	s.section("FOR EXAMPLE")
	for _, example := range p.Examples {
		s.row(example)
	}
}
