package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"harborline.example/tidemark/internal/rules/ruleapi"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/wire"
)

// rulesFile holds the YAML of every namespace. A backup of a cluster without rules has none.
const rulesFile, rulesMagic, rulesVersion = "rules", "TMBR", 1

type namespaces map[string][]ruleset.GroupSpec

// saveRules returns how many namespaces there are.
func (j *Job) saveRules(ctx context.Context, dir string) (int, error) {
	r, err := j.call(ctx, ruleapi.ConfigPath, "", nil)
	if err != nil {
		return 0, err
	}
	if err := r.err(); err != nil {
		return 0, fmt.Errorf("reading the rules from %s, which any proxy must pass on: %w", ruleapi.ConfigPath, err)
	}
	var all namespaces
	if err := yaml.Unmarshal(r.body, &all); err != nil || len(all) == 0 {
		return 0, err
	}
	return len(all), wire.WriteFile(filepath.Join(dir, rulesFile), rulesMagic, rulesVersion, r.body)
}

func readRules(dir string, m *Manifest) (all namespaces, _ error) {
	if m.Namespaces == 0 && m.lost == nil {
		return nil, nil
	}
	text, err := wire.ReadFile(filepath.Join(dir, rulesFile), rulesMagic, rulesVersion)
	if errors.Is(err, fs.ErrNotExist) && m.lost != nil {
		return nil, nil
	}
	if err == nil {
		err = yaml.Unmarshal(text, &all)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup's rules are damaged or missing: %w", err)
	}
	return all, nil
}

// restoreRules follows the samples, so that no rule runs on half of them. A namespace that the cluster has already stays as it is.
// One that the gateway rejects is named in the error, and keeps no other out.
func (l *loader) restoreRules(ctx context.Context, dir string, m *Manifest, o owners) error {
	all, err := readRules(dir, m)
	if err != nil {
		return err
	}
	var rejected error
	for _, saved := range slices.Sorted(maps.Keys(all)) {
		name, isLoaded, err := o.rename(saved)
		if err != nil {
			rejected = errors.Join(rejected, err)
		}
		if !isLoaded {
			continue
		}
		file, err := ruleset.Format(namespaces{"groups": all[saved]})
		if err != nil {
			return errors.Join(rejected, err)
		}
		r, err := l.call(ctx, ruleapi.RestorePath+"/"+url.PathEscape(name), "application/yaml", file)
		if err != nil {
			return errors.Join(rejected, fmt.Errorf("restoring the rules of %s and all later namespaces: %w", name, err))
		}
		switch {
		case r.err() != nil:
			rejected = errors.Join(rejected, fmt.Errorf("restoring the rules of %s: %w", name, r.err()))
		case r.status == http.StatusAccepted:
			l.result.Namespaces++
		default:
			l.result.KeptNamespaces++
		}
	}
	return rejected
}
