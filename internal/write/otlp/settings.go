package otlp

import (
	"math"
	"time"

	"github.com/prometheus/prometheus/config"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"

	"harborline.example/tidemark/internal/batch"
)

// Settings are those of Prometheus' that a gateway offers. The zero value is the default.
type Settings struct {
	// Promote lists the resource attributes that become labels. With PromoteAll, all do but those in Ignore.
	Promote, Ignore []string
	PromoteAll      bool

	// ZeroAtStart lets increase count a cumulative count's first value. It is off because the zero is a sample that nobody sent,
	// and a false start time makes it a false reset. Turn it on for rare events from SDKs. See journal/otlp-deltas.md.
	ZeroAtStart bool
}

// zeroReach is the furthest that a zero goes before its point. An older one would change answers that have long been cached.
const zeroReach = time.Hour

// wantsZero reports whether a point with a claim, at a time in Unix nanoseconds, gets batch.FromZero.
func (s *Settings) wantsZero(c *batch.Claim, at int64) bool {
	isYoung := c.Start != 0 && at-c.Start <= int64(zeroReach)
	return s.ZeroAtStart && c.Has(batch.Monotonic|batch.TrueStart) && isYoung
}

func (s *Settings) ofTranslator() translator.Settings {
	cfg := config.DefaultOTLPConfig
	cfg.PromoteResourceAttributes = s.Promote
	cfg.PromoteAllResourceAttributes = s.PromoteAll
	cfg.IgnoreResourceAttributes = s.Ignore
	return translator.Settings{
		AddMetricSuffixes:                    cfg.TranslationStrategy.ShouldAddSuffixes(),
		AllowUTF8:                            !cfg.TranslationStrategy.ShouldEscape(),
		PromoteResourceAttributes:            translator.NewPromoteResourceAttributes(cfg),
		LabelNameUnderscoreSanitization:      cfg.LabelNameUnderscoreSanitization,
		LabelNamePreserveMultipleUnderscores: cfg.LabelNamePreserveMultipleUnderscores,
		PromoteScopeMetadata:                 true,
		// The translator would fill the time between a resource's points with target_info. The appender picks the times.
		LookbackDelta: math.MaxInt64,
	}
}
