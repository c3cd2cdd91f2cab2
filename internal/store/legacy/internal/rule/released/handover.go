package released

// Handover is what a later rule takes from a Series.
type Handover struct {
	Trend    int8
	Writer   uint32
	Since    int64 // the samples from this time on are the writer's
	Newest   Sample
	Replicas []Standing

	Start, Previous int64 // as in counting
	Steady          bool
}

// Standing is what is known of one replica.
type Standing struct {
	ID                          uint32
	Interval, Began, Late, Wait int64
	Last                        Sample
	Held                        []Sample
}

// Handover shares the held samples with p.
func (p *Series) Handover() Handover {
	h := Handover{p.trend, p.writer, p.since, p.newest, nil, p.counting.start, p.counting.previous, p.counting.steady}
	for _, r := range p.replicas {
		h.Replicas = append(h.Replicas, Standing{r.id, r.interval, r.began, r.late, r.wait, r.last, r.held})
	}
	return h
}
