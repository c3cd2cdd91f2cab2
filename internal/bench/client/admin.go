package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
)

// Post sends a form to a path under a query URL, and decodes the JSON of the answer.
func (c *Client) Post(ctx context.Context, path string, form url.Values, into any) error {
	var body bytes.Buffer
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	if _, err := c.exchange(ctx, http.MethodPost, next(c.cfg.QueryURLs, &c.queries)+path, header, []byte(form.Encode()), &body); err != nil {
		return fmt.Errorf("post %s: %w", path, err)
	}
	return json.Unmarshal(body.Bytes(), into)
}

// PutRules replaces a namespace of Tidemark's rules with those of a file.
func (c *Client) PutRules(ctx context.Context, namespace string, file []byte) error {
	target := next(c.cfg.QueryURLs, &c.queries) + "/config/v1/rules/" + namespace
	if _, err := c.exchange(ctx, http.MethodPut, target, http.Header{}, file, new(bytes.Buffer)); err != nil {
		return fmt.Errorf("load rules: %w", err)
	}
	return nil
}

// PlanSize returns the number of summaries in Tidemark's plan.
func (c *Client) PlanSize(ctx context.Context) (int, error) {
	var p struct {
		Total int `json:"total_summaries"`
	}
	err := c.getJSON(ctx, "/api/v1/plan?limit=1", &p)
	return p.Total, err
}
