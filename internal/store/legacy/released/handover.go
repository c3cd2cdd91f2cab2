package released

// Handover exports the state with which 0.2.0 chose the writer of a series. legacy.Series.Upgrade converts it to the state of 0.3.0.
// Times are in milliseconds.
type Handover struct {
	Trend    int8   // positive if the series looks like a counter
	Writer   uint32 // the replica or OTLP sender whose samples are stored, or 0
	Since    int64  // the samples from this time on are the writer's
	Newest   Sample // the newest stored sample
	Replicas []Standing

	// These are for an OTLP writer, whose processes are told apart by their counters' start times.
	Start    int64 // of the process that writes the series
	Previous int64 // the start of the process before
	Steady   bool  // the sender's start times have proved reliable
}

// Standing is the state of one Prometheus replica that sends the series.
type Standing struct {
	ID       uint32
	Interval int64    // between the replica's scrapes, or 0 if unknown
	Began    int64    // the replica's first scrape since it last failed or left a hole
	Late     int64    // the series' newest time when this replica last lagged too far, or None
	Wait     int64    // for how long after Late the replica may not outrank the writer
	Last     Sample   // the replica's newest sample
	Held     []Sample // samples newer than the series, which are kept in case the replica takes over
}

// Handover returns p's state. The result shares the held samples with p.
func (p *Series) Handover() Handover {
	h := Handover{
		Trend: p.trend, Writer: p.writer, Since: p.since, Newest: p.newest,
		Start: p.counting.start, Previous: p.counting.previous, Steady: p.counting.steady,
	}
	for _, r := range p.replicas {
		h.Replicas = append(h.Replicas, Standing{r.id, r.interval, r.began, r.late, r.wait, r.last, r.held})
	}
	return h
}
