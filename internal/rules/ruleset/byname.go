package ruleset

import (
	"fmt"
	"strings"
)

const nameLabel = "__metric__"

// ByName copies the metric's name to another label, since `and`, `or` and `unless` ignore __name__.
func ByName(query string) string {
	return fmt.Sprintf(`label_replace(%s, %q, "$1", "__name__", "(.*)")`, query, nameLabel)
}

// WithoutByName removes the label that ByName adds.
func WithoutByName(query string) string { return withLabel(query, nameLabel, "") }

// withLabel removes the label if the value is empty.
func withLabel(query, name, value string) string {
	return fmt.Sprintf(`label_replace(%s, %q, %q, "", "")`, query, name, strings.ReplaceAll(value, "$", "$$"))
}
