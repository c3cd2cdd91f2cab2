package cli

import (
	"errors"
	"strconv"
	"strings"

	"harborline.example/tidemark/internal/role/gateway"
)

// otlpFlags are a gateway's settings for translating OTLP.
type otlpFlags struct {
	OTLPPromote     []string `group:"OTLP" name:"otlp-promote-resource-attributes" placeholder:"NAME" help:"Resource attributes that become labels of every series, such as k8s.namespace.name. Give the same to every gateway."`
	OTLPPromoteAll  bool     `group:"OTLP" name:"otlp-promote-all-resource-attributes" help:"Promote them all. Any that changes then starts new series."`
	OTLPIgnore      []string `group:"OTLP" name:"otlp-ignore-resource-attributes" placeholder:"NAME" help:"The exceptions to --otlp-promote-all-resource-attributes."`
	OTLPZeroAtStart bool     `group:"OTLP" name:"otlp-zero-at-start" help:"Store a zero at a new counter's start time, so that increase counts its first value. A sender with false start times then shows false resets."`
}

// Validate is called by the parser.
func (f otlpFlags) Validate() error {
	switch {
	case f.OTLPPromoteAll && len(f.OTLPPromote) > 0:
		return errors.New("give --otlp-promote-resource-attributes or --otlp-promote-all-resource-attributes, not both")
	case !f.OTLPPromoteAll && len(f.OTLPIgnore) > 0:
		return errors.New("--otlp-ignore-resource-attributes needs --otlp-promote-all-resource-attributes")
	}
	return nil
}

func (f otlpFlags) otlp() gateway.OTLPSettings {
	return gateway.OTLPSettings{Promote: trimAll(f.OTLPPromote), PromoteAll: f.OTLPPromoteAll, Ignore: trimAll(f.OTLPIgnore), ZeroAtStart: f.OTLPZeroAtStart}
}

func trimAll(names []string) (trimmed []string) {
	for _, name := range names {
		trimmed = append(trimmed, strings.TrimSpace(name))
	}
	return trimmed
}

// otlpArgs passes the flags on to a child.
func (f otlpFlags) otlpArgs() []string {
	args := []string{
		"--otlp-promote-all-resource-attributes=" + strconv.FormatBool(f.OTLPPromoteAll),
		"--otlp-zero-at-start=" + strconv.FormatBool(f.OTLPZeroAtStart),
	}
	for _, name := range f.OTLPPromote {
		args = append(args, "--otlp-promote-resource-attributes="+strings.ReplaceAll(name, ",", `\,`))
	}
	for _, name := range f.OTLPIgnore {
		args = append(args, "--otlp-ignore-resource-attributes="+strings.ReplaceAll(name, ",", `\,`))
	}
	return args
}
