package summary

import (
	"cmp"
	"fmt"
	"runtime/debug"

	"harborline.example/tidemark/internal/store/dedup"
)

const (
	// fingerprint is a hash of the steps that many leaves give over fixed samples, and of their layout on disk.
	// TestTheFingerprintIsThatOfTodaysResults fails until it is up to date, so a change to those cannot keep the meaning.
	fingerprint = "6fb4cf03dff39df3"
	// revision rises with each change to a step's value or layout that leaves the fingerprint as it is, such as the fix of a
	// rare case, or of a summary's upkeep.
	revision = 3
)

// meaning names all that decides a stored step, besides its leaf and the shard's log. Builds with the same meaning share saved steps.
func meaning() string {
	return fmt.Sprintf("results %s.%d, replicas %d, Prometheus %s", fingerprint, revision, dedup.Version, prometheusVersion())
}

func prometheusVersion() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return "unknown"
	}
	for _, module := range info.Deps {
		if module.Path == "github.com/prometheus/prometheus" {
			return cmp.Or(module.Replace, module).Version
		}
	}
	return "unknown"
}
