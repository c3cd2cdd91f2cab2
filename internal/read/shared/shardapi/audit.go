package shardapi

import "harborline.example/tidemark/internal/wire"

// A gateway of 0.5.0 holds a tenant to its exact quota. Before it refuses a series or puts one out, it audits the tenant: it asks which
// series surely go on. Nodes no longer work that out, and answer that none does. Such a gateway then puts no series out, and lets new
// ones in up to its bound of three times the quota. So a roll costs no tenant a sample.
//
// This file can go once level.Oldest is level.Grown. Field 226 of the reply, which answered lookupTargets, must not be used again.

// The fields of a LookupRequest that only 0.5.0 sends.
const (
	lookupAudit    wire.Field = 180
	lookupThorough wire.Field = 181
	lookupTargets  wire.Field = 225
)
