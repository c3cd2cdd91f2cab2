package cli

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

const (
	// firstSecond is in 2001. A smaller number is more likely a year, a date without dashes, or a time relative to now.
	firstSecond = 1e9
	// lastSecond ends the year 9999. A larger number is likely to be in milliseconds.
	lastSecond = 253402300799

	timeForms = `2027-01-31T15:04:05Z, "2027-01-31 15:04:05" (local), or Unix seconds`
)

// instant is a time as the HTTP API takes it, or as our tables print it.
type instant struct {
	at    time.Time
	given bool
}

func (t *instant) UnmarshalText(text []byte) (err error) {
	t.given = true
	if seconds, err := strconv.ParseFloat(string(text), 64); err == nil && math.Abs(seconds) <= lastSecond {
		t.at = time.UnixMilli(int64(math.Round(1000 * seconds)))
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime} {
		if t.at, err = time.ParseInLocation(layout, string(text), time.Local); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%q is not a time like %s", text, timeForms)
}

// boundary is an instant that decides which samples are kept, so it refuses a text that has two readings.
type boundary struct{ instant }

func (b *boundary) UnmarshalText(text []byte) error {
	if err := b.instant.UnmarshalText(text); err != nil {
		return err
	}
	if why := ambiguity(string(text), b.at, time.Now()); why != "" {
		return fmt.Errorf("%q is ambiguous: %s. Give a time like 2027-01-31T15:04:05Z", text, why)
	}
	return nil
}

// ambiguity says why text may not mean at, which it was read as, or returns "".
func ambiguity(text string, at, now time.Time) string {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		unlikely := seconds != 0 && seconds < firstSecond
		for _, compact := range []string{"2006010215", "200601021504"} {
			_, err := time.Parse(compact, text)
			unlikely = unlikely || (err == nil && at.After(now.AddDate(1, 0, 0)))
		}
		if unlikely {
			return "a number is Unix seconds, which makes it " + at.UTC().Format(time.RFC3339)
		}
		return ""
	}
	wall, err := time.Parse(time.DateTime, text)
	if err != nil {
		return ""
	}
	readings := map[int]bool{} // the zone's offsets under which its clocks show that time
	for _, days := range []int{-1, 1} {
		_, offset := at.AddDate(0, 0, days).Zone()
		if _, then := wall.Add(-time.Duration(offset) * time.Second).In(at.Location()).Zone(); then == offset {
			readings[offset] = true
		}
	}
	if len(readings) != 1 {
		return "local clocks change then, and skip or repeat it"
	}
	return ""
}
