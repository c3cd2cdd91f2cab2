package cli

import (
	"net/http"
	"net/url"

	"harborline.example/tidemark/internal/tenant/block"
)

type queriesBlockCmd struct {
	Query string `arg:"" help:"In any spelling."`
}

func (cmd queriesBlockCmd) Run(c console, parent *queriesCmd) error {
	var b block.Listed
	return parent.show(c, http.MethodPost, "/api/v1/admin/queries/block", url.Values{"query": {cmd.Query}}, &b, func(s *sheet) {
		s.line("Blocked for the tenant %s: %s", b.Tenant, b.Query)
		printNames(s, "These rules have that expression, and fail until it is unblocked", b.Rules)
	})
}

type queriesUnblockCmd struct {
	Query string `arg:"" help:"In any spelling."`
}

func (cmd queriesUnblockCmd) Run(c console, parent *queriesCmd) error {
	var b block.Listed
	return parent.show(c, http.MethodPost, "/api/v1/admin/queries/unblock", url.Values{"query": {cmd.Query}}, &b, func(s *sheet) {
		s.line("Unblocked for the tenant %s: %s", b.Tenant, b.Query)
	})
}

type queriesBlockedCmd struct{}

func (queriesBlockedCmd) Run(c console, parent *queriesCmd) error {
	var all []block.Listed
	return parent.show(c, http.MethodGet, "/api/v1/queries/blocked", nil, &all, func(s *sheet) {
		if len(all) == 0 {
			s.line("No query is blocked.")
			return
		}
		s.row("TENANT", "QUERY")
		for _, b := range all {
			s.row(b.Tenant, b.Query)
		}
	})
}
