package cli

import (
	"fmt"
	"math"
	"net"
	"os"
	"strconv"
	"strings"
)

// tidyEnvironment trims our variables, since a secret that ends in its file's line break would match nobody's, and unsets
// the empty ones, which is how templates leave a setting out.
func tidyEnvironment() {
	for _, entry := range os.Environ() {
		name, value, _ := strings.Cut(entry, "=")
		if !strings.HasPrefix(name, "TIDEMARK_") {
			continue
		}
		// Neither call fails for a name that is in the environment.
		value = strings.TrimSpace(value)
		if value == "" {
			_ = os.Unsetenv(name)
		} else {
			_ = os.Setenv(name, value)
		}
	}
}

// address is an item in a list of members. A wrong one would look like a member that is down.
type address string

func (a *address) UnmarshalText(text []byte) error {
	*a = address(strings.TrimSpace(string(text)))
	host, port, err := net.SplitHostPort(string(*a))
	if n, _ := strconv.Atoi(port); err != nil || n < 1 || n > math.MaxUint16 || strings.ContainsAny(host, " \t/") {
		return fmt.Errorf("%q is not HOST:PORT; put commas between addresses", text)
	}
	return nil
}

func addressTexts(list []address) (texts []string) {
	for _, a := range list {
		texts = append(texts, string(a))
	}
	return texts
}

// count is a number of members, or 0 if it was not given.
type count int

func (c *count) UnmarshalText(text []byte) error {
	n, err := strconv.Atoi(string(text))
	*c = count(n)
	if err != nil || n < 1 {
		return fmt.Errorf("%q is not a number of at least 1", text)
	}
	return nil
}
