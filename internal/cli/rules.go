package cli

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/ruleapi"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
)

const yamlType = "application/yaml"

type rulesCmd struct {
	remote
	List     rulesListCmd     `cmd:"" default:"1" help:"List the groups, the rules that fail, and the alerts (the default)."`
	Load     rulesLoadCmd     `cmd:"" help:"Load rule files or PrometheusRule manifests. Each replaces the namespace that has its name."`
	Delete   rulesDeleteCmd   `cmd:"" help:"Delete a namespace, and resolve its alerts. Its recorded samples stay."`
	Backfill rulesBackfillCmd `cmd:"" help:"Give the recording rules of a namespace their history. It is safe to run again."`
	Backtest rulesBacktestCmd `cmd:"" help:"List when each alert of a file would have fired. It loads and changes nothing."`
}

// ruleFile is a file that has been read and found valid.
type ruleFile struct {
	Namespace string `json:"namespace"`
	Groups    int    `json:"groups"`
	Rules     int    `json:"rules"`
	path      string
	content   string
	specs     []ruleset.GroupSpec
}

func readRuleFile(path string) (ruleFile, error) {
	f := ruleFile{Namespace: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), path: path}
	file, err := os.Open(path)
	if err != nil {
		return f, fault.Invalid("%w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, ruleset.MaxFileBytes+1))
	if err != nil {
		return f, fault.Invalid("%w", err)
	}
	groups, err := ruleset.ParseFile(content)
	if err = cmp.Or(err, ruleset.CheckName(f.Namespace)); err != nil {
		return f, fmt.Errorf("%s: %w", path, err)
	}
	f.content = cmp.Or(string(content), "groups: []") // A gateway refuses an empty body.
	f.specs = groups
	f.Groups = len(groups)
	for _, g := range groups {
		f.Rules += len(g.Rules)
	}
	return f, nil
}

func (r remote) editNamespace(c console, method, namespace string, params url.Values, content string) error {
	resp, err := r.send(c, method, ruleapi.ConfigPath+"/"+url.PathEscape(namespace)+"?"+params.Encode(), yamlType, content)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

type rulesDeleteCmd struct {
	Namespace string `arg:"" help:"From the list."`
}

func (cmd rulesDeleteCmd) Run(c console, parent *rulesCmd) error {
	if err := ruleset.CheckName(cmd.Namespace); err != nil {
		return err
	}
	if err := parent.editNamespace(c, http.MethodDelete, cmd.Namespace, nil, ""); err != nil {
		return err
	}
	return parent.print(c, map[string]string{"deleted": cmd.Namespace}, func(s *sheet) { s.line("Deleted the rules of %s.", cmd.Namespace) })
}

type rulesListCmd struct{}

func (rulesListCmd) Run(c console, parent *rulesCmd) error {
	var reply struct{ Data ruleapi.Groups }
	return parent.show(c, http.MethodGet, "/api/v1/rules", nil, &reply, func(s *sheet) {
		if len(reply.Data.Groups) == 0 {
			s.line("There are no rules. `tidemark rules load FILE` loads some.")
			return
		}
		var failures, unrepaired, alerts [][]any
		s.row("NAMESPACE", "GROUP", "RULES", "FAILING", "FIRING", "EVERY", "LAST RUN", "TOOK", "GATEWAY")
		for _, g := range reply.Data.Groups {
			g.File = tenant.ID(g.Tenant).Mark(g.File)
			failing, firing := 0, 0
			for _, r := range g.Rules {
				if r.LastError != "" {
					failing++
					failures = append(failures, []any{r.Name, g.File, g.Name, r.LastError})
				}
				if r.Unrepaired != "" {
					unrepaired = append(unrepaired, []any{r.Name, g.File, g.Name, r.Unrepaired})
				}
				for _, a := range cmp.Or(r.Alerting, &ruleapi.Alerting{}).Alerts {
					alerts = append(alerts, []any{a.State, timeText(a.ActiveAt.UnixMilli()), tenant.ID(g.Tenant).Mark(a.Labels.String())})
					if a.State == alert.Firing {
						firing++
					}
				}
			}
			last := "not yet"
			if !g.LastEvaluation.IsZero() {
				last = timeText(g.LastEvaluation.UnixMilli())
			}
			s.row(g.File, g.Name, len(g.Rules), failing, firing, spanText(int64(g.Interval*1000)), last, secondsText(g.EvaluationTime), g.Gateway)
		}
		s.table(failures, "FAILING RULE", "NAMESPACE", "GROUP", "ERROR")
		s.table(unrepaired, "UNREPAIRED RULE", "NAMESPACE", "GROUP", "TIMES")
		s.table(alerts, "ALERT", "ACTIVE SINCE", "LABELS")
	})
}
