package client

import "context"

// Plan is the part of Tidemark's /api/v1/plan that the benchmark reads.
type Plan struct {
	Version   uint64    `json:"version"`
	Summaries []Summary `json:"summaries"`
}

// Summary is one entry of a Plan.
type Summary struct {
	ID           uint64 `json:"id"`
	Expr         string `json:"expr"`
	State        string `json:"state"`
	SinceVersion uint64 `json:"since_version"`
	Coverage     struct {
		State string `json:"state"`
	} `json:"coverage"`
}

// Plan returns Tidemark's current plan.
func (c *Client) Plan(ctx context.Context) (Plan, error) {
	var p Plan
	err := c.getJSON(ctx, "/api/v1/plan", &p)
	return p, err
}

// Changes returns the summaries that p has gained and lost since an earlier plan.
func (p Plan) Changes(earlier Plan) (added, removed []Summary) {
	return p.without(earlier), earlier.without(p)
}

func (p Plan) without(other Plan) []Summary {
	known := make(map[uint64]bool, len(other.Summaries))
	for _, s := range other.Summaries {
		known[s.ID] = true
	}
	var rest []Summary
	for _, s := range p.Summaries {
		if !known[s.ID] {
			rest = append(rest, s)
		}
	}
	return rest
}

// Member is one process of a Tidemark cluster.
type Member struct {
	ID      string `json:"id"`
	Role    string `json:"role"`
	Address string `json:"address"`
	HTTP    string `json:"http_address"`
	PID     int    `json:"pid"`
	State   string `json:"state"`
	// PlanVersion is nil if it is not known.
	PlanVersion *uint64 `json:"plan_version"`
}

// Members returns the processes of a Tidemark cluster.
func (c *Client) Members(ctx context.Context) ([]Member, error) {
	var cluster struct{ Members []Member }
	err := c.getJSON(ctx, "/api/v1/cluster", &cluster)
	return cluster.Members, err
}
