package ruleapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
)

const (
	// ConfigPath is where rules are read and edited, as YAML.
	ConfigPath = "/config/v1/rules"
	// RestorePath, followed by a namespace, takes a rule file from a backup.
	RestorePath = "/api/v1/admin/rules/restore"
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
	return sendYAML(w, all)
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
	return sendYAML(w, map[string]specs{name: all[name]})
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
	return sendYAML(w, groups[i])
}

func sendYAML(w http.ResponseWriter, v any) error {
	text, err := ruleset.Format(v)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(text) // It fails only if the client has gone.
	return nil
}

// readBody returns a request's body. It leaves the limit's error to the parser.
func readBody(r *http.Request) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(r.Body, ruleset.MaxFileBytes+1))
	if err != nil {
		return nil, fault.Refused("reading the request: %w", err)
	}
	if len(content) == 0 { // A request that has lost its body must not delete a namespace.
		return nil, fault.Invalid("the request has no body")
	}
	return content, nil
}

func readFile(r *http.Request) (specs, error) {
	content, err := readBody(r)
	if err != nil {
		return nil, err
	}
	return ruleset.ParseFile(content)
}

// checkFunctions refuses rules with experimental functions, unless this gateway has those.
func (x Routes) checkFunctions(groups ...ruleset.GroupSpec) error {
	for _, group := range groups {
		for _, rule := range group.Rules {
			if err := x.server.CheckSyntax(rule.Expr); err != nil {
				return fault.Invalid("group %q: rule %q: %w", group.Name, rule.Record+rule.Alert, err)
			}
		}
	}
	return nil
}

// putNamespace replaces a namespace with the groups of a whole file.
func (x Routes) putNamespace(w http.ResponseWriter, r *http.Request) error {
	groups, err := readFile(r)
	if err != nil {
		return err
	}
	if err := x.checkFunctions(groups...); err != nil {
		return err
	}
	return x.edit(w, r, func(specs) (specs, error) { return groups, nil })
}

// restoreNamespace is putNamespace, but leaves a namespace that exists alone, and answers 204 then.
func (x Routes) restoreNamespace(w http.ResponseWriter, r *http.Request) error {
	groups, err := readFile(r)
	if err != nil {
		return err
	}
	err = x.edit(w, r, func(old specs) (specs, error) {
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
	content, err := readBody(r)
	if err != nil {
		return err
	}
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
	ns, err := namespaceOf(r.Context(), r.PathValue("namespace"))
	if err != nil {
		return err
	}
	if err := ruleset.CheckName(ns.Name); err != nil {
		return fmt.Errorf("the namespace: %w", err)
	}
	err = x.Ruler.Edit(r.Context(), ns, func(groups specs) (specs, error) {
		if err := x.CheckFresh(); err != nil {
			return nil, err
		}
		return change(groups)
	})
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusAccepted)
	_, _ = io.WriteString(w, `{"status":"success"}`)
	return nil
}
