package cli

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"go.yaml.in/yaml/v3"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/rules/history"
	"harborline.example/tidemark/internal/rules/ruleapi"
	"harborline.example/tidemark/internal/rules/ruleset"
)

type rulesLoadCmd struct {
	Files         []string `arg:"" name:"file" help:"Its namespace is its base name, without the extension. If any file is bad, none is loaded."`
	Replace       bool     `help:"Replace a namespace even if the file shares no group with it."`
	IgnoreHistory bool     `help:"Load the files even if a range would hold a rule's series both with and without a Prometheus' external labels."`
}

// namespaces has groups by the name of their namespace.
type namespaces map[string][]ruleset.GroupSpec

func (cmd rulesLoadCmd) Run(c console, parent *rulesCmd) error {
	files, err := readRuleFiles(cmd.Files)
	if err != nil {
		return err
	}
	if err := cmd.check(c, parent.remote, files); err != nil {
		return err
	}
	// The gateway checks again, since another team may load its file of the same name meanwhile.
	params := url.Values{ruleapi.ReplaceParam: {strconv.FormatBool(cmd.Replace)}}
	for i, f := range files {
		if err := parent.editNamespace(c, http.MethodPut, f.Namespace, params, f.content); err != nil {
			return fmt.Errorf("%s: %w (%d of %d files were loaded before it)", f.path, err, i, len(files))
		}
	}
	return parent.print(c, map[string][]ruleFile{"loaded": files}, func(s *sheet) {
		s.row("LOADED", "GROUPS", "RULES")
		for _, f := range files {
			s.row(f.Namespace, f.Groups, f.Rules)
		}
	})
}

func readRuleFiles(paths []string) (files []ruleFile, _ error) {
	byNamespace := map[string]string{}
	for _, path := range paths {
		f, err := readRuleFile(path)
		if err != nil {
			return nil, err
		}
		if other, ok := byNamespace[f.Namespace]; ok {
			return nil, fault.Invalid("%s and %s would both be the namespace %q; rename one", other, path, f.Namespace)
		}
		byNamespace[f.Namespace] = path
		files = append(files, f)
	}
	return files, nil
}

// check compares the files with the rules that are loaded, before any is sent.
func (cmd rulesLoadCmd) check(c console, gateway remote, files []ruleFile) error {
	if cmd.Replace && cmd.IgnoreHistory {
		return nil
	}
	before, err := gateway.loadedRules(c)
	if err != nil {
		return err
	}
	after := namespaces{}
	maps.Copy(after, before)
	for _, f := range files {
		err := ruleset.CheckShared(f.Namespace, before[f.Namespace], f.specs)
		if err != nil && !cmd.Replace {
			return fmt.Errorf("%s: %w", f.path, err)
		}
		after[f.Namespace] = f.specs
	}
	if cmd.IgnoreHistory {
		return nil
	}
	move := history.Move{Before: before.compile(), After: after.compile(), Now: time.Now().UnixMilli()}
	move.Series = func(query string) ([]labels.Labels, error) { return gateway.seriesOf(c, query, move.Now) }
	if err := move.Check(); err != nil {
		return fmt.Errorf("%w (nothing was loaded; --ignore-history skips this check)", err)
	}
	return nil
}

func (n namespaces) compile() (groups []*ruleset.Group) {
	for _, name := range slices.Sorted(maps.Keys(n)) {
		for _, spec := range n[name] {
			groups = append(groups, ruleset.Compile(ruleset.Namespace{Name: name}, spec, 0))
		}
	}
	return groups
}

func (r remote) loadedRules(c console) (all namespaces, _ error) {
	resp, err := r.send(c, http.MethodGet, ruleapi.ConfigPath, yamlType, "")
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if err := yaml.NewDecoder(resp.Body).Decode(&all); err != nil {
		return nil, fmt.Errorf("the reply of %s: %w", r.URL, err)
	}
	return all, nil
}

// seriesOf returns the labels of an instant query's result.
func (r remote) seriesOf(c console, query string, at int64) (series []labels.Labels, _ error) {
	var reply struct {
		Data struct {
			Result []struct{ Metric labels.Labels }
		}
	}
	form := url.Values{"query": {pattern.Escape(query)}, "time": {time.UnixMilli(at).Format(time.RFC3339Nano)}, "exact": {"true"}}
	if _, err := r.fetch(c, http.MethodPost, "/api/v1/query", form, &reply); err != nil {
		return nil, fmt.Errorf("reading what has been recorded: %w", err)
	}
	for _, sample := range reply.Data.Result {
		series = append(series, sample.Metric)
	}
	return series, nil
}
