package ruleapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// ConfigPath is where rules are read and edited, as YAML.
	ConfigPath = "/config/v1/rules"
	// RestorePath, followed by a namespace, takes a rule file from a backup.
	RestorePath = "/api/v1/admin/rules/restore"
	// ReplaceParam, if it is false, makes a PUT keep a namespace that shares no group with the file.
	ReplaceParam = "replace"
)

var errExists = errors.New("the namespace exists")

type specs = []ruleset.GroupSpec

func noNamespace(name string) error {
	return fmt.Errorf("%w: no rule groups found in the namespace %.200q", api.ErrNotFound, name)
}

// noGroup has Cortex's words, by which its clients tell a missing group from a missing route.
func noGroup(r *http.Request) error {
	return fmt.Errorf("%w: group does not exist: %.200q", api.ErrNotFound, r.PathValue("group"))
}

func indexOf(groups specs, name string) int {
	return slices.IndexFunc(groups, func(g ruleset.GroupSpec) bool { return g.Name == name })
}

func (x Routes) getAll(w http.ResponseWriter, r *http.Request) error {
	all, err := x.namespaces(r.Context())
	if err != nil {
		return err
	}
	var size int64
	for _, groups := range all {
		size += listedGroupBytes(groups...)
	}
	return x.sendYAML(w, r, all, size)
}

func (x Routes) getNamespace(w http.ResponseWriter, r *http.Request) error {
	all, err := x.namespaces(r.Context())
	if err != nil {
		return err
	}
	name := r.PathValue("namespace")
	if all[name] == nil {
		return noNamespace(name)
	}
	return x.sendYAML(w, r, map[string]specs{name: all[name]}, listedGroupBytes(all[name]...))
}

func (x Routes) getGroup(w http.ResponseWriter, r *http.Request) error {
	all, err := x.namespaces(r.Context())
	if err != nil {
		return err
	}
	groups := all[r.PathValue("namespace")]
	i := indexOf(groups, r.PathValue("group"))
	if i < 0 {
		return noGroup(r)
	}
	return x.sendYAML(w, r, groups[i], listedGroupBytes(groups[i]))
}

func (x Routes) sendYAML(w http.ResponseWriter, r *http.Request, v any, size int64) error {
	if err := hold(r.Context(), x.budget.lists, size); err != nil {
		return err
	}
	text, err := ruleset.Format(v)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/yaml")
	for piece := range slices.Chunk(text, freeBytes) {
		outlet.Of(r.Context()).Write(func() { _, _ = w.Write(piece) }) // It fails only if the client has gone.
	}
	return nil
}

// fileHandler is a handler whose request has a rule file.
type fileHandler func(http.ResponseWriter, *http.Request, specs) error

func (x Routes) withFile(h fileHandler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		return x.budget.withBody(w, r, func(content []byte) error {
			groups, err := ruleset.ParseFile(content)
			if err != nil {
				return err
			}
			if err := x.checkFunctions(groups...); err != nil {
				return err
			}
			return h(w, r, groups)
		})
	}
}

// checkFunctions refuses rules with experimental functions, unless this gateway has those and no gateway can be of 0.5.0.
func (x Routes) checkFunctions(groups ...ruleset.GroupSpec) error {
	stable := pattern.Parser(parser.NewParser(parser.Options{}))
	for _, group := range groups {
		for _, rule := range group.Rules {
			if _, err := stable.ParseExpr(rule.Expr); err == nil {
				continue
			}
			err := x.server.CheckSyntax(rule.Expr)
			if err == nil && x.Level() < level.Grown {
				err = errors.New("experimental functions in rules need `tidemark upgrade finalize` first")
			}
			if err != nil {
				return fault.Invalid("group %q: rule %q: %w", group.Name, rule.Record+rule.Alert, err)
			}
		}
	}
	return nil
}

// putNamespace replaces a namespace with the groups of a whole file.
func (x Routes) putNamespace(w http.ResponseWriter, r *http.Request, groups specs) error {
	replace, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get(ReplaceParam), "true"))
	if err != nil {
		return invalid(ReplaceParam, "it must be true or false")
	}
	return x.edit(w, r, func(loaded specs) (specs, error) {
		if replace {
			return groups, nil
		}
		return groups, ruleset.CheckShared(r.PathValue("namespace"), loaded, groups)
	})
}

// restoreNamespace is putNamespace, but leaves a namespace that exists alone, and answers 204 then.
func (x Routes) restoreNamespace(w http.ResponseWriter, r *http.Request, groups specs) error {
	store := x.Ruler.Edit
	if tenants, _ := tenant.Of(r.Context()); tenants == tenant.All { // Neither a token nor a proxy confines the client.
		store = x.Ruler.Restore
	}
	err := x.editBy(store, w, r, func(old specs) (specs, error) {
		if len(old) > 0 {
			return nil, errExists
		}
		return groups, nil
	})
	if errors.Is(err, errExists) {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	return err
}

func (x Routes) postGroup(w http.ResponseWriter, r *http.Request) error {
	return x.budget.withBody(w, r, func(content []byte) error { return x.putGroup(w, r, content) })
}

func (x Routes) putGroup(w http.ResponseWriter, r *http.Request, content []byte) error {
	group, err := ruleset.ParseGroup(content)
	if err != nil {
		return err
	}
	if err := x.checkFunctions(group); err != nil {
		return err
	}
	return x.edit(w, r, func(groups specs) (specs, error) {
		i := indexOf(groups, group.Name)
		if i < 0 {
			return append(groups, group), nil
		}
		groups[i] = group
		return groups, nil
	})
}

func (x Routes) deleteNamespace(w http.ResponseWriter, r *http.Request) error {
	return x.edit(w, r, func(groups specs) (specs, error) {
		if len(groups) == 0 {
			return nil, noNamespace(r.PathValue("namespace"))
		}
		return nil, nil
	})
}

func (x Routes) deleteGroup(w http.ResponseWriter, r *http.Request) error {
	return x.edit(w, r, func(groups specs) (specs, error) {
		i := indexOf(groups, r.PathValue("group"))
		if i < 0 {
			return nil, noGroup(r)
		}
		return slices.Delete(groups, i, i+1), nil
	})
}

func (x Routes) edit(w http.ResponseWriter, r *http.Request, change func(specs) (specs, error)) error {
	return x.editBy(x.Ruler.Edit, w, r, change)
}

type editor func(context.Context, ruleset.Namespace, func(specs) (specs, error)) error

func (x Routes) editBy(store editor, w http.ResponseWriter, r *http.Request, change func(specs) (specs, error)) error {
	ns, err := namespaceOf(r.Context(), r.PathValue("namespace"))
	if err != nil {
		return err
	}
	if err := ruleset.CheckName(ns.Name); err != nil {
		return fmt.Errorf("the namespace: %w", err)
	}
	ns = x.afterRenaming(r.Context(), ns)
	err = store(r.Context(), ns, func(groups specs) (specs, error) {
		if err := x.CheckFresh(); err != nil {
			return nil, err
		}
		groups, err := change(groups)
		if err == nil && len(groups) > 0 {
			err = x.checkTenantsName(ns)
		}
		return groups, err
	})
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusAccepted)
	_, _ = io.WriteString(w, `{"status":"success"}`)
	return nil
}
