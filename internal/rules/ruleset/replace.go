package ruleset

import (
	"slices"

	"harborline.example/tidemark/internal/fault"
)

// CheckShared refuses a file that shares no group with the namespace that it would replace. Such a file is probably another
// team's, as with a/prometheusrule.yaml and b/prometheusrule.yaml.
func CheckShared(namespace string, loaded, file []GroupSpec) error {
	names := map[string]bool{}
	for _, g := range loaded {
		names[g.Name] = true
	}
	if len(loaded) == 0 || slices.ContainsFunc(file, func(g GroupSpec) bool { return names[g.Name] }) {
		return nil
	}
	return fault.Invalid("it would replace the namespace %.200q, and has none of its groups, such as %.200q; rename the file, or give --replace",
		namespace, loaded[0].Name)
}
